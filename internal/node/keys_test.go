package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarrow/holdfast/internal/link"
)

func TestANodeThatMissedTheEndOfAChangeOfKeyStarts(t *testing.T) {
	const file = "groups = 1\nreplicas = 1\n[[node]]\nname = 'a1'\nzone = 'a'\npeer = '127.0.0.1:7001'\nclient = '127.0.0.1:7002'\nhttp = '127.0.0.1:7003'\n"
	old, fresh := link.Key{1}, link.Key{2}
	before, inUse := link.Keys{Current: old}, link.Keys{Current: fresh, Previous: old}
	for name, c := range map[string]struct {
		after  link.Keys
		starts bool
	}{
		"it was given up":          {before, true},
		"it was finished":          {link.Keys{Current: fresh, Retired: []link.KeyDigest{old.Digest()}}, true},
		"the file is of no change": {link.Keys{Current: link.Key{3}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := Options{
				ClusterFile: filepath.Join(t.TempDir(), "cluster.toml"), Name: "a1", DataDir: t.TempDir(), SealDir: t.TempDir(),
				ListenPeer: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
			}
			if err := os.WriteFile(o.ClusterFile, []byte(file), 0o600); err != nil {
				t.Fatal(err)
			}
			run := func(keys link.Keys) error {
				o.Keys = keys
				n, err := Start(o)
				if err == nil {
					n.recordKey(link.Key{}) // as it does once a second
					n.Close()
				}
				return err
			}
			for _, keys := range []link.Keys{before, inUse} {
				if err := run(keys); err != nil {
					t.Fatal(err)
				}
			}
			if err := run(c.after); (err == nil) != c.starts {
				t.Fatalf("the last start gave %v", err)
			}
		})
	}
}
