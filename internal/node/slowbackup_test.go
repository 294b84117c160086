package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// rateBesideAQueue is a backup's mean rate over a minute, beside a queue of 10 to 20 ms that does not depend on it.
// Its reader takes 10 MB a second.
func rateBesideAQueue(measure func(c *contention, queue time.Duration)) (bytesPerSecond int) {
	var pacer backupPacer
	var seen contention
	random, sent := rand.New(rand.NewPCG(1, 1)), 0
	for now := time.Duration(0); now < time.Minute; now += bottleneckStep {
		if pacer.reviewDue(now) {
			pacer.review(now, seen)
			measure(&seen, time.Duration((1+random.Float64())*float64(10*time.Millisecond)))
		}
		if size := min(pacer.pieceBytes(), 10_000); pacer.nextAt <= now {
			pacer.reserve(now, size)
			sent += size
		}
	}
	return sent / 60
}

func TestABackupDoesNotCrawlForAQueueThatItHasNoPartIn(t *testing.T) {
	for name, measure := range map[string]func(*contention, time.Duration){
		"a link":   func(c *contention, queue time.Duration) { c.linkQueue = queue },
		"the disk": func(c *contention, queue time.Duration) { c.diskStall = queue },
	} {
		if rate := rateBesideAQueue(measure); rate < 5e6 {
			t.Errorf("beside a queue for %s, the backup took %d KiB a second", name, rate>>10)
		}
	}
}

// The backup may be on that line, and must then crawl. The node cannot tell.
func TestABackupDoesNotCrawlForAFullLineThatItDoesNotTake(t *testing.T) {
	var symptom error
	switch rate := rateBesideAQueue(func(c *contention, queue time.Duration) { c.linkQueue, c.linksFull = queue, true }); {
	case rate < leastBackupRate*9/10:
		t.Errorf("the backup took %d bytes a second, which is below its floor", rate)
	case rate < 2*leastBackupRate:
		symptom = fmt.Errorf("the backup took %d KiB a second", rate>>10)
	}
	knownbug.Expect(t, "X34", symptom)
}
