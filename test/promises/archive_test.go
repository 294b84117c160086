//go:build open_defect

package promises

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const (
	blobBytes = 64 << 10
	blobCount = 5120 // 320 MiB, where a node holds at most 256 MiB of log in memory
)

// archived lets `compare` read all the blobs in seconds.
var archived = layout{nodes: 5, groups: 2, relay: true, flags: []string{"--scrub-rate", "512"}}

// These pass with ordinary nodes. With the race detector, a node that returns is too slow to catch up in time.
func init() {
	everything = append(everything,
		scenario{"absence-long", archived, longAbsence, nil},
		scenario{"absence-broken", archived, brokenCatchUp, nil})
}

// longAbsence keeps a node away for more writes than memory holds. Two others die as it returns, so
// that nothing commits until it has caught up, which must take no snapshot.
func longAbsence(c *cluster, _ *rand.Rand) {
	members := c.members()
	away, dead := members[4], members[2:4]
	c.kill(away)
	c.load.storeBlobs()
	c.start(away)
	c.requireCounted("holdfast_disk_archive_bytes")
	c.kill(dead...)
	c.awaitReady(away)
	if sent := c.snapshotsSent(); sent > 0 {
		c.t.Errorf("%d snapshots were sent, though the archive had room", sent)
	}
	c.readBlobsFrom(away)
	c.start(dead...)
	c.compareCopies()
}

// brokenCatchUp is the same absence, but leaders crash during it, and both ends crash during the
// catch-up. A crash may leave a gap in an archive, so snapshots are allowed.
func brokenCatchUp(c *cluster, random *rand.Rand) {
	away := c.members()[4]
	c.kill(away)
	stored := make(chan struct{})
	go func() {
		defer close(stored)
		c.load.storeBlobs()
	}()
	restart := func(node int) {
		c.kill(node)
		hold(0.5)
		c.start(node)
	}
	for range 2 {
		hold(2 + random.Float64())
		restart(c.members()[0])
	}
	<-stored
	c.start(away)
	c.requireCounted("holdfast_disk_archive_bytes")
	for range 2 {
		hold(0.5 + random.Float64())
		restart(c.members()[0])
		hold(random.Float64())
		restart(away)
	}
	c.awaitReady(c.everyNode()...)
	c.t.Logf("%d snapshots were sent", c.snapshotsSent())
	c.readBlobsFrom(away)
	c.compareCopies()
}

func (l *load) blob(i int) (key, value string) {
	bytes := make([]byte, blobBytes/2)
	rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(bytes)
	return fmt.Sprint(l.tags[i%l.groups], "blob", i), hex.EncodeToString(bytes)
}

// eachBlob shares the blobs among four clients, and returns when all are done.
func (l *load) eachBlob(work func(key, value string)) {
	var next atomic.Int64
	done := make(chan struct{})
	for range 4 {
		go func() {
			for i := next.Add(1); i <= blobCount; i = next.Add(1) {
				work(l.blob(int(i)))
			}
			done <- struct{}{}
		}()
	}
	for range 4 {
		<-done
	}
}

// storeBlobs returns once every blob has been acknowledged.
func (l *load) storeBlobs() {
	deadline := l.now() + 2*time.Minute
	l.eachBlob(func(key, value string) {
		for set := once(time.Now(), "SET", key, value); l.now() < deadline && l.ask(l.anyNode(), set) != "OK"; {
			time.Sleep(5 * millisecond)
		}
	})
	if l.now() >= deadline {
		l.t.Error("the blobs were not stored in two minutes")
	}
}

// readBlobsFrom has a node lead every group, so that the answers come from its own data.
func (c *cluster) readBlobsFrom(node int) {
	c.t.Logf("caught up at %v", c.now())
	c.change("promise 5 assumes no operator", func(w *world) { w.Voters = nil })
	for group := range c.groups {
		c.moveLeader(group, node)
	}
	c.load.eachBlob(func(key, value string) { c.expect(value, node, command{"GET", key}) })
	for group, members := range c.claims() {
		if members == nil || members[0] != node {
			c.t.Errorf("%s did not keep the lead of group %d while it was read", name(node), group)
		}
	}
}

func (c *cluster) compareCopies() {
	c.awaitReady(c.everyNode()...)
	c.must(c.run("compare"))
}

// snapshotsSent reads the logs, since no metric counts snapshots that are over.
func (c *cluster) snapshotsSent() (count int) {
	for _, node := range c.everyNode() {
		log, err := os.ReadFile(c.path(name(node) + ".log"))
		c.must(err)
		count += strings.Count(string(log), "sending a snapshot")
	}
	return count
}
