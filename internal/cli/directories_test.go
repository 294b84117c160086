package cli

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestAnEmptyPathIsNotTakenForTheCurrentDirectory(t *testing.T) {
	for command, allowed := range map[string]bool{
		"salvage --from=a --backup=b --out=":   false,
		"salvage --from=a --backup=b --out=c":  true,
		"vouch --name=n0 --data=":              false,
		"vouch":                                true,
		"init --name=n0 --data=":               false,
		"init --name=n0 --data=d --seal-dir=":  true,
		"import --state= --rdb=a --to=address": false,
	} {
		parser, err := kong.New(&Commands{})
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := parser.Parse(strings.Fields(command))
		if err != nil {
			t.Fatal(err)
		}
		if err := checkDirectories(parsed); (err == nil) != allowed {
			t.Errorf("%s: %v", command, err)
		}
	}
}
