package operations

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// oneNode stands in for all that the loop calls. Its one node runs the new release once it restarts after $FILE was replaced.
const oneNode = `
ssh()       { shift; eval "$*"; }
sudo()      { "$@"; }
test()      { [ "$2" = "$FILE" ]; }
scp()       { :; }
sleep()     { :; }
dpkg()      { echo /usr/bin/holdfast >>replaced; }
install()   { echo "$2"holdfast >>replaced; }
systemctl() { echo "a restart"; grep -qx "$FILE" replaced && touch upgraded; }
`

const planner = `#!/bin/sh
[ -e upgraded ] && echo '{"done": true}' || echo '{"done": false, "restart": ["n0"], "waiting": {}}'
`

// O1412.
func TestTheManualsUpgradeLoopRestartsANodeOnce(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("the loop needs jq")
	}
	page, err := os.ReadFile("../../docs/upgrades.md")
	if err != nil {
		t.Fatal(err)
	}
	loop := regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(page)[1]
	for file, want := range map[string]string{
		"/usr/bin/holdfast": `"done": true`, "/usr/local/bin/holdfast": `"done": true`, "/opt/holdfast": "stopped: n0",
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "holdfast"), []byte(planner), 0o755); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		shell := exec.CommandContext(ctx, "bash", "-c", oneNode+string(loop))
		shell.Dir, shell.Env = dir, append(os.Environ(), "FILE="+file)
		output, err := shell.CombinedOutput()
		if cancel(); err != nil || strings.Count(string(output), "a restart") != 1 || !strings.Contains(string(output), want) {
			t.Errorf("with a unit that starts %s, the loop printed %.300q; error: %v", file, output, err)
		}
	}
}
