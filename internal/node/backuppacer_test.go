package node

import (
	"testing"
	"time"
)

// bottleneck is a line or a disk that a backup shares with requests.
type bottleneck struct {
	spare float64 // bytes a second that the requests leave
	disk  bool

	pacer   backupPacer
	now     time.Duration
	backlog float64 // bytes
	seen    contention
	peakAt  time.Duration
}

const (
	bottleneckRate = 10e6
	bottleneckStep = time.Millisecond
)

// run returns the backup's rate, and the mean queue, over some time.
func (b *bottleneck) run(length time.Duration) (bytesPerSecond float64, meanQueue time.Duration) {
	var sent int
	var queued time.Duration
	for end := b.now + length; b.now < end; b.now += bottleneckStep {
		if b.pacer.reviewDue(b.now) {
			b.pacer.review(b.now, b.seen)
		}
		for b.pacer.nextAt <= b.now {
			size := b.pacer.pieceBytes()
			b.pacer.reserve(b.now, size)
			sent, b.backlog = sent+size, b.backlog+float64(size)
		}
		b.backlog = max(0, b.backlog-b.spare*bottleneckStep.Seconds())
		queue := time.Duration(b.backlog / bottleneckRate * float64(time.Second))
		b.measure(queue)
		queued += queue
	}
	return float64(sent) / length.Seconds(), queued / (length / bottleneckStep)
}

func (b *bottleneck) measure(queue time.Duration) {
	if b.disk {
		b.seen.syncs++
		b.seen.syncTime += time.Millisecond + queue
	} else if queue >= b.seen.linkQueue || b.now-b.peakAt > 2*time.Second { // as a link keeps its peak
		b.seen.linkQueue, b.peakAt = queue, b.now
	}
}

func TestABackupTakesWhatRequestsLeave(t *testing.T) {
	for name, test := range map[string]struct {
		disk  bool
		queue time.Duration
	}{"a line": {false, backupLinkQueue}, "a disk": {true, backupDiskQueue}} {
		t.Run(name, func(t *testing.T) {
			b := &bottleneck{disk: test.disk}
			for _, b.spare = range []float64{8e6, 1e6, 8e6} {
				b.run(10 * time.Second) // to settle
				if rate, queue := b.run(time.Minute); rate < b.spare/2 || queue > test.queue {
					t.Errorf("of %.0f spare bytes a second the backup took %.0f, and requests queued for %v", b.spare, rate, queue)
				}
			}
		})
	}
}

func TestABackupCrawlsWhileRequestsLeaveNothing(t *testing.T) {
	for _, disk := range []bool{false, true} {
		b := &bottleneck{disk: disk, spare: 8e6}
		b.run(10 * time.Second)
		b.spare = 0
		b.run(time.Second)
		if rate, _ := b.run(time.Minute); rate < 0.99*leastBackupRate || rate > 1.01*leastBackupRate {
			t.Errorf("with disk = %v, the backup took %.0f bytes a second", disk, rate)
		}
	}
}

func TestABackupGivesWayToADiskThatFinishesNothing(t *testing.T) {
	var p backupPacer
	p.review(time.Second, contention{})
	if p.review(2*time.Second, contention{diskStall: time.Second}); p.bytesPerSecond >= firstBackupRate {
		t.Errorf("the rate is %.0f", p.bytesPerSecond)
	}
}

func TestABackupRateGrowsOnlyByUseAndLapses(t *testing.T) {
	b := &bottleneck{spare: 8e6}
	b.run(10 * time.Second)
	b.pacer.review(b.now+time.Second, contention{})
	earned := b.pacer.bytesPerSecond
	for range 100 { // with a reader that takes next to nothing
		b.now += 2 * time.Second
		b.pacer.reserve(b.now, 100)
		b.pacer.review(b.now, contention{})
	}
	if b.pacer.bytesPerSecond != earned {
		t.Errorf("an unused rate went from %.0f to %.0f", earned, b.pacer.bytesPerSecond)
	}
	if b.pacer.review(b.now+2*backupRateLapse, contention{}); b.pacer.bytesPerSecond != firstBackupRate {
		t.Errorf("a later backup began at %.0f bytes a second", b.pacer.bytesPerSecond)
	}
}
