package operations

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func isOutOfSpace(err error) bool { return err != nil && strings.HasPrefix(err.Error(), "OOM") }

// Every write leaves its reply on the disk for a while, so deletions can take more than they free.
func TestDeletionsLeaveFullDisksTheRoomToFreeThemselves(t *testing.T) {
	t.Parallel()
	for name, deleteSome := range map[string]func(*testing.T, *redis.Client, string) error{
		"moving values out": func(t *testing.T, connection *redis.Client, key string) error {
			_, err := connection.TxPipelined(t.Context(), func(p redis.Pipeliner) error {
				p.Get(t.Context(), key)
				p.Del(t.Context(), key)
				return nil
			})
			return err
		},
		"absent keys": func(t *testing.T, connection *redis.Client, _ string) error {
			_, err := connection.Pipelined(t.Context(), func(p redis.Pipeliner) error {
				for i := range 1000 {
					p.Del(t.Context(), fmt.Sprint("lock:", i))
				}
				return nil
			})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			connection := plainClient(t, startOnSmallDisks(t))
			keys := fillDisks(t, connection, 0)
			var (
				clients  sync.WaitGroup
				refusals atomic.Int32
			)
			for share := range slices.Chunk(keys, len(keys)/16) {
				clients.Go(func() {
					for i := 0; i < len(share) && refusals.Load() < 100; i++ {
						if isOutOfSpace(deleteSome(t, connection, share[i])) {
							refusals.Add(1)
						}
					}
				})
			}
			clients.Wait()
			eventually(t, func() error { return connection.FlushAll(t.Context()).Err() })
			for i := range len(keys) / 3 {
				eventually(t, func() error { return setBlob(t, connection, fmt.Sprint("new:", i)) })
			}
		})
	}
}

// With many groups, no one replica's data makes enough room for its own snapshot.
func TestADiskThatFillsFirstSaysSoAndComesBack(t *testing.T) {
	t.Parallel()
	for _, groups := range []int{1, 24} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			c := labtest.Start(t, lab.Options{Nodes: 3, Groups: groups, Direct: true, Faulty: true, Flags: []string{"--allow-flushall"}})
			small, connection := c.Node("n2"), plainClient(t, c)
			must(t, small.Kill())
			must(t, small.SetHooks(func(h *lab.Hooks) { h.DiskBytes = smallDiskBytes }))
			must(t, small.Start())
			must(t, c.WaitReady(t.Context()))
			for i := range smallDiskBytes * 5 / 4 / blobBytes {
				eventually(t, func() error { return setBlob(t, connection, fmt.Sprint("blob:", i)) })
			}
			eventually(t, func() error { return saysItTakesNoEntries(t, c, small) })

			must(t, small.Kill()) // it has kept the room to start
			must(t, small.Start())
			eventually(t, func() error { return saysItTakesNoEntries(t, c, small) })

			eventually(t, func() error { return connection.FlushAll(t.Context()).Err() })
			must(t, c.WaitReady(t.Context()))
			eventually(t, func() error { _, err := look(t, c, "doctor"); return err })
			must(t, c.Node("n1").Kill()) // so that every write needs the small disk
			for i := range 100 {
				eventually(t, func() error { return connection.Set(t.Context(), fmt.Sprint("new:", i), rand.Text(), 0).Err() })
			}
		})
	}
}

func saysItTakesNoEntries(t *testing.T, c *lab.Cluster, n *lab.Node) error {
	status, _ := n.Get(t.Context(), "/status")
	metrics, _ := n.Get(t.Context(), "/metrics")
	_, unready := n.Get(t.Context(), "/readyz")
	complaints, _ := look(t, c, "doctor")
	mentions := func(text, wanted string) error {
		if !strings.Contains(text, wanted) {
			return fmt.Errorf("found no %q in %.2000s", wanted, text)
		}
		return nil
	}
	return errors.Join(
		mentions(string(status), `"no_entries"`), mentions(string(metrics), "\nholdfast_disk_no_entries 1"),
		mentions(fmt.Sprint(unready), "takes no entries"), mentions(complaints, n.Name+" has a full disk, and stopped taking entries"))
}

// The lab starts such a node again and again, as a service manager would.
func TestANodeThatHadNoSpaceToStartRejoinsOnceItHas(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 2, Direct: true, Faulty: true})
	n := c.Node("n2")
	must(t, n.Kill())
	must(t, n.SetHooks(func(h *lab.Hooks) { h.Full = true }))
	must(t, n.Start())
	time.Sleep(time.Second)
	if _, err := n.Get(t.Context(), "/status"); err == nil {
		t.Fatal("it started with no space")
	}
	must(t, n.SetHooks(func(h *lab.Hooks) { h.Full = false }))
	must(t, c.WaitReady(t.Context()))
}
