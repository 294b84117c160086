package node

import "time"

// A backup leaves over TCP, which fills whatever queue it finds, and it reads from the
// disk that the log is synced to. So the node paces it, by what its requests meet: the
// queue on its links, and the wait for its disk. journal/backup-pacing.md has the reasoning.
const (
	// backupLinkQueue is the queue at which a backup gives way, as snapshots do.
	backupLinkQueue = 3 * time.Millisecond
	// backupDiskQueue is how much longer than twice its usual time a sync may take.
	backupDiskQueue = 10 * time.Millisecond

	// The rate is reviewed every backupReviewEvery. It grows by backupGrowth, which is
	// 2.7 times a second, and is cut each time that a queue shows.
	backupReviewEvery = 50 * time.Millisecond
	backupGrowth      = 1.05
	backupCut         = 0.6
	// leastBackupRate, in bytes a second, lets a backup end under any load.
	leastBackupRate = 128 << 10
	firstBackupRate = 256 << 10
	// backupRateLapse is how long a rate is trusted when no backup has used it.
	backupRateLapse = time.Minute

	// backupSlack is how far a backup may make up for sleeps that ended late.
	backupSlack = 2 * time.Millisecond
)

// contention is what a node's requests meet at one moment.
type contention struct {
	// linkQueue is the longest queue of the last two seconds on any link out of the node.
	// It changes only when a queue is measured, so a new value is a queue that stands now.
	linkQueue time.Duration
	// linksFull says that some link has lately held back requests, whose giving way would hide a backup's queue.
	linksFull bool
	// diskStall is how long the disk has had work and finished none.
	diskStall time.Duration
	// The log has been synced so many times since the node started, in so much time.
	syncs    uint64
	syncTime time.Duration
}

// backupPacer sets one rate for all the backups that a node sends. It has no clock of its own.
type backupPacer struct {
	bytesPerSecond  float64
	nextAt          time.Duration // when the next bytes may leave
	usualSync       time.Duration // the mean before these backups began
	onLinks, onDisk foreignQueue

	reviewedAt time.Duration
	seen       contention // at that review
	sent       int        // bytes, since that review
}

func (p *backupPacer) reviewDue(now time.Duration) bool {
	return p.bytesPerSecond == 0 || now-p.reviewedAt >= backupReviewEvery
}

// review sets the rate for the next interval.
func (p *backupPacer) review(now time.Duration, c contention) {
	elapsed := now - p.reviewedAt
	if p.bytesPerSecond == 0 || elapsed > backupRateLapse {
		*p = backupPacer{bytesPerSecond: firstBackupRate, usualSync: c.meanSyncSince(contention{}), reviewedAt: now, seen: c}
		return
	}
	crawling := p.bytesPerSecond == leastBackupRate
	if c.linksFull {
		p.onLinks = foreignQueue{}
	}
	linkQueued := p.onLinks.deduct(now, c.linkQueue, crawling) > backupLinkQueue
	diskQueued := p.onDisk.deduct(now, p.diskQueue(c), crawling) > backupDiskQueue
	switch {
	case diskQueued || linkQueued && c.linkQueue != p.seen.linkQueue:
		p.bytesPerSecond = max(p.bytesPerSecond*backupCut, leastBackupRate)
	case linkQueued:
		// That queue was answered already, and may be gone. The rate waits for news.
	case float64(p.sent) >= 0.8*p.bytesPerSecond*elapsed.Seconds():
		p.bytesPerSecond *= backupGrowth // only while it is the limit, or a cut would slow nothing
	}
	p.reviewedAt, p.seen, p.sent = now, c, 0
}

func (p *backupPacer) diskQueue(c contention) time.Duration {
	return max(0, max(c.diskStall, c.meanSyncSince(p.seen))-2*p.usualSync)
}

func (c contention) meanSyncSince(earlier contention) time.Duration {
	return (c.syncTime - earlier.syncTime) / time.Duration(max(c.syncs-earlier.syncs, 1))
}

// reserve returns how long so many bytes must wait before they leave.
func (p *backupPacer) reserve(now time.Duration, bytes int) (wait time.Duration) {
	leaveAt := max(p.nextAt, now-backupSlack)
	p.nextAt = leaveAt + time.Duration(float64(bytes)/p.bytesPerSecond*float64(time.Second))
	p.sent += bytes
	return max(0, leaveAt-now)
}

// pieceBytes is how much leaves at once: a millisecond's worth, so that it makes no queue itself.
func (p *backupPacer) pieceBytes() int { return max(2<<10, int(p.bytesPerSecond/1000)) }
