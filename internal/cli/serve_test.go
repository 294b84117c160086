package cli

import (
	"testing"

	"github.com/alecthomas/kong"
)

func TestOnlyAFlagTurnsLeaseReadsOn(t *testing.T) {
	for flag, want := range map[string]bool{"--allow-flushall": false, "--quorum-reads": false, "--lease-reads": true} {
		var serve ServeCommand
		parser, err := kong.New(&serve)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := parser.Parse([]string{"--cluster=cluster.toml", "--name=n0", "--data=data", "--key-file=key", flag}); err != nil {
			t.Fatal(err)
		}
		if options, err := serve.Options(); err != nil || options.LeaseReads != want {
			t.Errorf("with %s, LeaseReads is %v (error: %v)", flag, options.LeaseReads, err)
		}
	}
}
