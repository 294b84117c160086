package node

import "time"

const (
	// foreignQueueTrial is how long a queue is watched. It is twice the time for which a link reports a peak.
	foreignQueueTrial = 4 * time.Second
	// longestForeignQueue is well short of the wait at which requests are shed, which would keep a queue level too.
	longestForeignQueue = 100 * time.Millisecond
)

// foreignQueue finds the part of a queue that a backup has no part in: what is left, and is not
// growing, after the backup has crawled for a whole trial. The backup gives way only to the rest.
type foreignQueue struct {
	length time.Duration

	// The trial under way.
	began, first, peak time.Duration
	crawled            bool
}

// deduct takes a measurement of the queue, and returns the part of it that may be the backup's.
func (q *foreignQueue) deduct(now, queue time.Duration, crawling bool) time.Duration {
	q.peak, q.crawled = max(q.peak, queue), q.crawled && crawling
	if now-q.began >= foreignQueueTrial || q.began == 0 {
		length := min(q.length, q.peak)
		if q.crawled && queue <= q.first+backupLinkQueue && q.peak <= longestForeignQueue {
			length = min(q.peak, 2*queue)
		}
		*q = foreignQueue{length: length, began: now, first: queue, peak: queue, crawled: crawling}
	}
	return queue - q.length
}
