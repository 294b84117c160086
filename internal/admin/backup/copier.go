package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/history"
)

const (
	// minLogPerCopy spares a small group from being copied again every few seconds.
	minLogPerCopy = 64 << 20
	// maxCopyAge bounds the log that a rewind reads, which is every group's since the oldest copy.
	maxCopyAge = 24 * time.Hour
)

// copier is the part of a follower that copies groups, and prunes what the copies have made needless. The log is followed meanwhile.
type copier struct {
	*follower
	receiver
	streams int

	senders  map[int]string // of the groups that are being copied
	finished chan copied
	pruning  chan pruned // nil unless that is under way
	prunedAt time.Time
	tidied   bool
}

type copied struct {
	history.Copy
	group int
	err   error
}

// pruned is what a look at the stored history has found.
type pruned struct {
	last    uint64
	tracks  map[int]history.Track // as they were when it began
	lacking map[int]string        // a file that is gone, for each of those that needs one
	err     error
}

func newCopier(f *follower, o Options) *copier {
	return &copier{follower: f, receiver: receiver{o.limiter(), &f.progress.received}, streams: o.streams(), senders: map[int]string{}, finished: make(chan copied, o.streams())}
}

// tend runs between rounds, when the last segment has been saved.
func (c *copier) tend(ctx context.Context) error {
	if !c.tidied { // only now is it clear that no other follower is at work
		if c.tidied = true; c.dir.RemovePartialCopies(ctx) != nil {
			c.progress.warn("the unfinished copies in %s could not be deleted", c.dir.CopiesPath())
		}
	}
	for len(c.finished) > 0 {
		done := <-c.finished
		switch delete(c.senders, done.group); {
		case errors.Is(done.err, api.ErrDenied):
			return done.err
		case done.err != nil:
			c.warnOnce("copy", "group %d could not be copied, and will be tried again: %v", done.group, done.err)
		default:
			c.recorder.Copied(done.group, done.Copy)
			c.progress.say("group %d: copied %d bytes", done.group, done.Bytes)
		}
	}
	busy := map[string]int{}
	for _, name := range c.senders {
		busy[name]++
	}
	tracks := c.recorder.Tracks
	for _, group := range slices.SortedFunc(maps.Keys(tracks), func(a, b int) int { return int(tracks[a].Copy.Saved - tracks[b].Copy.Saved) }) {
		leader, known := c.leaders[group]
		if known && c.senders[group] == "" && c.isDue(tracks[group]) && len(c.senders) < c.streams && busy[leader.Name] < streamsPerNode {
			c.senders[group] = leader.Name
			busy[leader.Name]++
			made, p, founded := history.Copy{After: c.recorder.Sequence}, &part{group: group}, c.recorder.FoundedGroups
			c.helpers.Go(func() {
				_, err := c.receive(ctx, leader, c.dir.CopyPath(group, made), p, founded, func(ctx context.Context) (io.ReadCloser, error) { return c.client.Backup(ctx, leader, group) })
				made.Bytes, made.Saved = p.Bytes, time.Now().UnixMilli()
				c.finished <- copied{made, group, err}
			})
		}
	}
	return c.prune(ctx)
}

// isDue is true of a group that has no copy, too. One that the retention has passed would keep all the log since.
func (c *copier) isDue(t *history.Track) bool {
	return t.Logged > max(t.Copy.Bytes, minLogPerCopy) || time.Since(time.UnixMilli(t.Copy.Saved)) > min(c.retention, maxCopyAge)
}

// prune also checks that what the follower believes to be stored still is. It counts the
// retention back from the last point, so a history that stands still loses nothing.
func (c *copier) prune(ctx context.Context) error {
	select {
	case done := <-c.pruning:
		if c.pruning = nil; done.last > c.recorder.Sequence { // this one stood still for so long that the other has pruned its next segment
			return errRivalFollower(c.dir.SegmentPath(done.last))
		} else if done.err != nil {
			c.warnOnce("prune", "the history could not be checked and pruned: %v", done.err)
		}
		c.forgetLost(done)
	default:
	}
	if c.pruning == nil && c.reaches != 0 && time.Since(c.prunedAt) > min(c.retention/4, reportEvery) {
		result, since := make(chan pruned, 1), c.reaches-c.retention.Milliseconds()
		c.pruning, c.prunedAt = result, time.Now()
		found, sequence := pruned{tracks: map[int]history.Track{}}, c.recorder.Sequence
		for group, t := range c.recorder.Tracks {
			found.tracks[group] = *t
		}
		c.helpers.Go(func() {
			var unlisted error
			found.lacking, unlisted = c.dir.Lacks(found.tracks, sequence)
			found.last, found.err = c.dir.Prune(ctx, since, uint64(c.retention/roundEvery))
			found.err = cmp.Or(unlisted, found.err)
			result <- found
		})
	}
	return nil
}

// forgetLost has the groups that lack a file begin afresh, as if their logs had broken off.
func (c *copier) forgetLost(found pruned) {
	for group, path := range found.lacking {
		lost := found.tracks[group].Copy
		if t := c.recorder.Tracks[group]; t != nil && t.Copy == lost {
			c.progress.warn("%s is missing, so the history has a hole until group %d has been copied again", path, group)
			c.recorder.Forget(group)
			if saved := time.UnixMilli(lost.Saved); saved.Before(c.restorable) { // no later time is sure any more
				c.restorable = saved
			}
		}
	}
}
