package operations

import (
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// The backup itself meets no limit here, so only its node can hold it back. The test
// bounds its bytes from above, which a slow machine cannot break.
func TestABackupGivesWayToRequests(t *testing.T) {
	const dataBytes, watchFor, mostBytes = 16 << 20, 5 * time.Second, 2 << 20
	for name, limit := range map[string]func(*testing.T, *lab.Cluster, *lab.Node) (lift func() error){
		"on full lines": fillLines, "on a slow disk": slowDisk,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, lab.Options{Nodes: 3, Faulty: true, ZoneDelay: time.Millisecond})
			value, client := make([]byte, 16<<10), plainClient(t, c)
			for i := range dataBytes / len(value) {
				rand.Read(value)
				must(t, client.Set(t.Context(), fmt.Sprint("old", i), value, 0).Err())
			}
			leader, _, err := c.Leader(t.Context(), 0)
			must(t, err)
			stream, err := api.NewClient(c.Password, nil).Backup(t.Context(), leader.Node, 0)
			must(t, err)
			defer stream.Close()

			lift := limit(t, c, leader)
			startWritesAt(t, c, leader)
			early, err := io.Copy(io.Discard, readerUntil{stream, time.Now().Add(watchFor)})
			if must(t, err); early > mostBytes {
				t.Errorf("the backup took %d bytes in %v, while requests were queueing", early, watchFor)
			}
			must(t, lift())
			late, err := io.Copy(io.Discard, stream)
			if t.Logf("%d bytes came while requests queued, and %d afterwards", early, late); err != nil || early+late < dataBytes {
				t.Errorf("the backup did not end whole: %v", err)
			}
		})
	}
}

func fillLines(t *testing.T, c *lab.Cluster, leader *lab.Node) (lift func() error) {
	injury, err := c.Inject(t.Context(), linkFault(leader.Name, "all", proxy.Condition{Line: 2}))
	must(t, err)
	return injury.Heal
}

func slowDisk(t *testing.T, _ *lab.Cluster, leader *lab.Node) (lift func() error) {
	must(t, leader.SetHooks(func(h *lab.Hooks) { h.DiskMBPerSecond = 0.2 }))
	return func() error { return leader.SetHooks(func(h *lab.Hooks) { h.DiskMBPerSecond = 0 }) }
}

// startWritesAt offers a node up to 400 kB of values a second.
func startWritesAt(t *testing.T, c *lab.Cluster, n *lab.Node) {
	client, value := redisClient(t, c, n), strings.Repeat("x", 4000)
	for writer := range 10 {
		go func() {
			for lab.Sleep(t.Context(), 100*time.Millisecond) {
				client.Set(t.Context(), fmt.Sprint("new", writer), value, 0)
			}
		}()
	}
}

// readerUntil ends a stream at a given time.
type readerUntil struct {
	stream io.Reader
	end    time.Time
}

func (r readerUntil) Read(p []byte) (int, error) {
	if time.Now().After(r.end) {
		return 0, io.EOF
	}
	return r.stream.Read(p)
}
