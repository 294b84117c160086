//go:build release

package release

import (
	"flag"
	"regexp"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/server"
)

var built = flag.String("dist", "", "the absolute path of a release to check, in the place of a new build")

func version() string {
	release, _, _ := strings.Cut(strings.TrimPrefix(server.Version(), "v"), "+")
	return release
}

func TestEveryFileNamesTheVersionOfTheSource(t *testing.T) {
	named := regexp.MustCompile(`(?:holdfast[:_]|image\.version=|\A# Changelog\n\n(?s:## Unreleased.*?\n)?## )(\d+\.\d+\.\d+)`)
	for _, file := range []string{"CHANGELOG.md", "docs/deploy.md", "deploy/Dockerfile", "deploy/compose/compose.yaml", "deploy/kubernetes/holdfast.yaml"} {
		matches := named.FindAllSubmatch(read(t, source(t, file)), -1)
		if matches == nil {
			t.Errorf("%s names no version", file)
		}
		for _, match := range matches {
			if string(match[1]) != version() {
				t.Errorf("%s names %s, and the source is %s", file, match[1], version())
			}
		}
	}
}

func TestTheRelease(t *testing.T) {
	dist := *built
	if dist == "" {
		dist = t.TempDir()
		run(t, source(t, "deploy/release/build"), dist)
	}
	for _, script := range []string{"archives", "package", "git"} {
		t.Run(script, func(t *testing.T) {
			t.Log(run(t, "unshare", "--mount", "testdata/install.sh", "from_"+script, source(t, "."), dist, version(), t.TempDir()))
		})
	}
}
