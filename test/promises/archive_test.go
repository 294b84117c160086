package promises

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const (
	blobBytes = 64 << 10
	blobCount = 5120 // 320 MiB, where a node holds at most 256 MiB of log in memory
)

// archived lets `compare` read all the blobs in seconds.
var archived = layout{nodes: 5, groups: 2, relay: true, flags: []string{"--scrub-rate", "512"}}

// TestAbsences runs apart from TestPromises, whose other clusters would have to share the disk with its
// blobs. With the race detector a node that returns is too slow to catch up in time, which is bug P7.
func TestAbsences(t *testing.T) {
	if !full {
		t.Skip("set HOLDFAST_FULL=1")
	}
	nodes := archived
	nodes.tooSlow = nodesHaveRaceDetector(t)
	runAll(t, fullRate, []scenario{
		{"absence-long", nodes, longAbsence, nil},
		{"absence-broken", nodes, brokenCatchUp, nil},
		{"absence-rewrites", nodes, rewritesInAbsence, []string{"majority-commits"}},
	})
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
	const limit = 2 * time.Minute
	began := l.now()
	deadline := began + l.allow(limit)
	l.eachBlob(func(key, value string) {
		for set := once(time.Now(), "SET", key, value); l.now() < deadline && l.ask(l.anyNode(), set) != "OK"; {
			time.Sleep(5 * millisecond)
		}
	})
	if l.now() >= deadline {
		l.t.Errorf("the blobs were not stored in %v", deadline-began)
	} else if l.now()-began >= limit {
		l.missedTime("the blobs were not stored in %v", limit)
	}
}

// readBlobsFrom has a node lead every group, so that the answers come from its own data.
func (c *cluster) readBlobsFrom(node int) {
	c.t.Logf("caught up at %v", c.now())
	c.change("promise 5 assumes no operator", func(w *world) { w.Voters = nil })
	for group := range c.groups {
		c.moveLeader(group, node)
	}
	c.load.eachBlob(func(key, value string) { c.readBlob(node, key, value) })
	for group, members := range c.claims() {
		if members == nil || members[0] != node {
			c.missedTime("%s did not keep the lead of group %d while it was read", name(node), group)
		}
	}
}

// readBlob wants the value at the first attempt. A node that is too slow may need more, but must give it too.
func (c *cluster) readBlob(node int, key, value string) {
	deadline := c.now() + time.Minute
	reply := c.ask(node, command{"GET", key})
	for c.tooSlow && unanswered(reply) && c.now() < deadline {
		c.missedTime("%s answered the read of a blob with %q", name(node), reply)
		time.Sleep(25 * millisecond)
		reply = c.ask(node, command{"GET", key})
	}
	if reply != value {
		c.t.Errorf("BROKEN contract: %s answered the read of %s with %.200q", name(node), key, reply)
	}
}

func unanswered(reply string) bool {
	return slices.Contains([]string{"TRYAGAIN", "CLUSTERDOWN", "LOST", "UNSENT"}, attempt{Reply: reply}.word())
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
