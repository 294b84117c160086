package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// One of the node's links has a queue that is about as long whatever the backup does, and is measured anew for each review.
func TestABackupDoesNotCrawlForAQueueThatItHasNoPartIn(t *testing.T) {
	var pacer backupPacer
	sent := 0
	for now := time.Duration(0); now < time.Minute; now += bottleneckStep {
		if pacer.reviewDue(now) {
			pacer.review(now, contention{linkQueue: 2*backupLinkQueue + now/1e6})
		}
		if size := pacer.pieceBytes(); pacer.nextAt <= now {
			pacer.reserve(now, size)
			sent += size
		}
	}
	var symptom error
	switch rate := sent / 60; {
	case rate < leastBackupRate*9/10:
		t.Errorf("the backup took %d bytes a second, which is below its floor", rate)
	case rate < 2*leastBackupRate:
		symptom = fmt.Errorf("the backup took %d KiB a second", rate>>10)
	}
	knownbug.Expect(t, "X34", symptom)
}
