package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/node"
)

// listensWith runs a node with the given key file, and stops it as soon as it listens.
func listensWith(t *testing.T, o Options, keys link.Keys, address string) error {
	if err := os.WriteFile(o.KeyFile, keys.Marshal(), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if conn, err := net.Dial("tcp", address); err == nil {
				conn.Close()
				stop()
			}
		}
	}()
	return Run(ctx, o)
}

// A running node refuses such a file; see TestAnOlderKeyFileDoesNotBringARemovedKeyBack.
func TestARestartWithAnOlderKeyFileDoesNotBringARemovedKeyBack(t *testing.T) {
	const cluster = "groups = 1\nreplicas = 1\n[[node]]\nname = 'n0'\nzone = 'a'\npeer = %q\nclient = %q\nhttp = %q\n"
	dir, addresses := t.TempDir(), freeAddresses(t)
	o := Options{KeyFile: filepath.Join(dir, "key"), Options: node.Options{
		ClusterFile: filepath.Join(dir, "cluster.toml"), Name: "n0", DataDir: t.TempDir(), SealDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}}
	if err := errors.Join(os.WriteFile(o.ClusterFile, fmt.Appendf(nil, cluster, addresses...), 0o600), node.Init(o.Options)); err != nil {
		t.Fatal(err)
	}
	removed, inUse, client := link.GenerateKey(), link.GenerateKey(), addresses[1].(string)
	if err := listensWith(t, o, link.Keys{Current: inUse, Retired: []link.KeyDigest{removed.Digest()}}, client); err != nil {
		t.Fatal(err)
	}
	if listensWith(t, o, link.Keys{Current: inUse, Previous: removed}, client) == nil {
		t.Error("the node served with a key that it had read was removed")
	}
	// The refusals change nothing, and a file that has lost its retired lines makes the node forget nothing.
	for range 2 {
		if listensWith(t, o, link.Keys{Current: removed, Next: inUse}, client) == nil {
			t.Error("the node served with a removed key as its current one")
		}
		if err := listensWith(t, o, link.Keys{Current: inUse}, client); err != nil {
			t.Fatal(err)
		}
	}

	o.Keys = link.Keys{Current: link.GenerateKey(), Previous: inUse}
	running, err := node.Start(o.Options)
	if err != nil {
		t.Fatal(err)
	}
	if running.SetKeys(link.Keys{Current: o.Keys.Current, Next: removed}) == nil {
		t.Error("a running node took a key that was removed before it started")
	}
	if err := errors.Join(running.SetKeys(link.Keys{Current: o.Keys.Current, Retired: []link.KeyDigest{inUse.Digest()}}), running.Close()); err != nil {
		t.Fatal(err)
	}
	if listensWith(t, o, o.Keys, client) == nil {
		t.Error("the node served with a key that was removed while it ran")
	}
}
