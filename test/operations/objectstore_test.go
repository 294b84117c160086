package operations

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/objectstore"
)

// withEnvironment returns the program as it runs with some more settings.
func (p program) withEnvironment(t *testing.T, settings []string) program {
	path := filepath.Join(t.TempDir(), "holdfast")
	script := fmt.Sprintf("#!/bin/sh\nexec env '%s' '%s' \"$@\"\n", strings.Join(settings, "' '"), p)
	syscall.ForkLock.RLock() // a child that held the file open would keep it from being run
	defer syscall.ForkLock.RUnlock()
	must(t, os.WriteFile(path, []byte(script), 0o700))
	return program(path)
}

func (p program) restoreInto(t *testing.T, groups int, from string) *lab.Cluster {
	c := labtest.Start(t, lab.Options{Nodes: 1, Groups: groups, Direct: true})
	must(t, c.Node("n0").Wipe())
	p.succeeds(t, append([]string{"restore", "--from", from}, c.Node("n0").Flags()...)...)
	must(t, c.Node("n0").Start())
	must(t, c.WaitReady(t.Context()))
	return c
}

// The drill for the loss of a region: the nodes and the follower die together, and only the bucket is left.
func TestALostRegionComesBackFromObjectStorage(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	store := objectstore.Start(t)
	var requests atomic.Int64
	unreliable := func(*http.Request) objectstore.Fault {
		return map[int64]objectstore.Fault{3: objectstore.Refuse, 9: objectstore.LoseReply, 15: objectstore.CutShort, 21: objectstore.Delay}[requests.Add(1)%25]
	}
	store.Spoil(unreliable)
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Groups: 3, Direct: true}), program(labtest.Binary(t)).withEnvironment(t, store.Env)
	fill(t, c)
	const dir, plain, rewound = objectstore.Bucket + "/history", objectstore.Bucket + "/monday", objectstore.Bucket + "/rewound"
	want, load := contents(t, c), startCounters(t, c, "a", "b")
	stopReading, follower := load.keepReading(), holdfast.follow(t, c, dir)

	// While the store takes no file of a group, a backup fails. It can then be resumed.
	store.Spoil(func(r *http.Request) objectstore.Fault {
		if r.Method == http.MethodPut && (strings.Contains(r.URL.Path, "/group-00002-") || strings.Contains(r.URL.Path, "/history/")) {
			return objectstore.Refuse
		}
		return objectstore.None
	})
	outage := time.Now().Truncate(time.Millisecond)
	holdfast.fails(t, "--resume", privileged(c, "backup", "--out", plain, "--parallel", "1")...)
	holdfast.fails(t, "not a finished backup", "verify", "--from", plain)
	leader, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	least := time.Since(outage).Seconds() - 1
	if age, _ := historyAge(t, leader); age < least {
		t.Errorf("the history is said to be %.1f s old, and nothing has been saved for over %.1f s", age, least)
	}
	store.Spoil(unreliable)
	holdfast.succeeds(t, privileged(c, "backup", "--out", plain, "--resume")...)
	holdfast.fails(t, "is not empty", privileged(c, "backup", "--out", plain)...)

	caughtUp := time.Now()
	holdfast.awaitHistory(t, dir, caughtUp)
	load.stop()
	must(t, follower.Process.Kill())
	for _, n := range c.Nodes() {
		must(t, n.Kill())
	}
	readings := stopReading()
	holdfast.fails(t, "outside the history", "rewind", "--from", dir, "--to", "2001-01-01T00:00:00Z", "--out", rewound) // which must leave that empty
	moment, uncertainty := holdfast.rewind(t, dir, "latest", rewound)
	if moment.Before(caughtUp) {
		t.Errorf("the latest time is %s, and verify had promised %s", moment, caughtUp)
	}
	restored := holdfast.restoreInto(t, 3, rewound)
	expectCountersAt(t, restored, readings, moment, uncertainty)
	for _, got := range []map[string]string{contents(t, restored), contents(t, holdfast.restoreInto(t, 2, plain))} {
		if !maps.Equal(got, want) {
			t.Errorf("%d keys were restored, which differ from the %d that were written", len(got), len(want))
		}
	}
}
