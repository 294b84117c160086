package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

// A view of a replica's data keeps Pebble from deleting files and write buffers, so views are
// bounded in number and in time. All of them end when the disk is nearly full.
const (
	maxViews = 8
	// maxViewAge allows a replica of 80 GB half of the scrub's default rate.
	maxViewAge = 6 * time.Hour
	// A view that an operator asked for outlasts its digest, until it has been unused for so long.
	viewIdleLimit  = time.Minute
	checkViewEvery = 250 * time.Millisecond
)

var (
	errTooManyViews = fmt.Errorf("it is already comparing %d groups; try again later", maxViews)
	errViewTooOld   = fmt.Errorf("the digest took more than %s; raise --scrub-rate", maxViewAge)
	errViewReplaced = errors.New("its data was replaced, or a later comparison began")
	errViewReleased = errors.New("it no longer holds the data of that comparison; compare again")
)

// Copy is one replica's part in the latest comparison of its group.
type Copy struct {
	// Index is that of the last entry in the data, or zero if there has been no comparison.
	Index uint64 `json:"index"`
	// Digest is nil until all the data has been read.
	Digest *digest.Digest `json:"digest,omitempty"`
	// Failure says why there will be no digest.
	Failure string `json:"failure,omitempty"`
}

// copies holds the latest comparison of each group. Any goroutine may use it.
type copies struct {
	mu     sync.Mutex
	latest map[cluster.GroupID]*heldCopy
	views  int
}

// heldCopy is guarded by the lock of copies, but for view and end, which never change.
type heldCopy struct {
	Copy
	view   *storage.View // nil if none could be taken
	end    context.CancelCauseFunc
	usedAt time.Time
}

// begin ends a group's last comparison, and begins the next. It runs on the group's goroutine.
// Unless it fails, the caller must call finish.
func (c *copies) begin(g cluster.GroupID, data *storage.Group, index uint64) (context.Context, *heldCopy, error) {
	view, err := data.View()
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.latest[g]; last != nil {
		last.end(errViewReplaced)
	}
	ctx, end := context.WithCancelCause(context.Background())
	held := &heldCopy{Copy: Copy{Index: index}, end: end}
	c.latest[g] = held
	if err == nil && c.views >= maxViews {
		defer view.Close()
		err = errTooManyViews
	}
	if err != nil {
		held.Failure = err.Error()
		return nil, nil, err
	}
	held.Index, held.view, c.views = view.Index, view, c.views+1
	return ctx, held, nil
}

// finish releases a view, and the parts of its digest, which are of no use without it.
func (c *copies) finish(held *heldCopy, failure error) {
	held.view.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.views--; failure != nil {
		held.Failure = failure.Error()
	} else {
		held.Digest = &digest.Digest{Sum: held.Digest.Sum, Records: held.Digest.Records, Bytes: held.Digest.Bytes}
	}
}

func (c *copies) digested(held *heldCopy, d digest.Digest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	held.Digest, held.usedAt = &d, time.Now()
}

// use returns a group's latest comparison, or nil, and puts off the end of its view.
func (c *copies) use(g cluster.GroupID) (*heldCopy, Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := c.latest[g]
	if held == nil {
		return nil, Copy{}
	}
	held.usedAt = time.Now()
	return held, held.Copy
}

func (c *copies) idle(held *heldCopy) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(held.usedAt) > viewIdleLimit
}

// forget ends the comparison of data that is being replaced.
func (c *copies) forget(g cluster.GroupID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.latest[g]; last != nil {
		last.end(errViewReplaced)
		delete(c.latest, g)
	}
}

func (w *world) Digesting() bool {
	w.copies.mu.Lock()
	defer w.copies.mu.Unlock()
	return w.copies.views > 0
}

// compare takes a view of the data, which must all have been written, and digests it in the
// background. With an index of zero it takes the data as it stands, and does not tell the core.
func (m *machine) compare(c apply.Comparison) error {
	n, replaced := m.node, m.replacementsDone
	ctx, held, err := n.copies.begin(m.group, m.data, c.Index)
	if err != nil {
		n.options.Logger.Warn("this replica takes no part in a comparison of its group's data", "group", m.group, "reason", err)
		return err
	}
	n.goroutines.Go(func() {
		ctx, cancel := context.WithTimeoutCause(ctx, maxViewAge, errViewTooOld)
		defer cancel()
		d, correction, err := digestOf(ctx, held.view)
		defer n.copies.finish(held, err)
		if err != nil {
			if !errors.Is(err, errViewReplaced) && !errors.Is(err, storage.ErrClosed) {
				n.options.Logger.Warn("gave up a comparison of a group's data", "group", m.group, "reason", err)
			}
			return
		}
		if correction != nil {
			n.options.Logger.Warn("this replica counts keys or fields that it does not have; from level 5 its group corrects that, if a majority have the same data",
				"group", m.group, "keys", correction.Keys, "hashes", correction.Hashes())
		}
		n.post(func() {
			// The digest of data that has been given up says nothing of the data in its place.
			if c.Index != 0 && replaced == m.replacementsQueued {
				n.core.Replicas.Digested(m.group, dispute.StateHash{Index: c.Index, Sum: d.Sum})
				n.core.Replicas.Audited(m.group, c.Index, correction)
			}
		})
		if n.copies.digested(held, d); c.Requested {
			n.holdView(ctx, held)
		}
	})
	return nil
}

func digestOf(ctx context.Context, view *storage.View) (d digest.Digest, correction *kv.Correction, err error) {
	if err := view.CheckCache(ctx); err != nil {
		return d, nil, err
	}
	scan := func(start, end []byte, visit func(key, value []byte) bool) error {
		return view.Scan(ctx, digest.Range{Start: start, End: end}, visit)
	}
	audit := new(kv.Audit)
	err = scan(nil, nil, func(key, value []byte) bool {
		d.Add(key, value)
		audit.Saw(key, value)
		return true
	})
	if err == nil {
		correction, err = audit.Correction(scan)
	}
	return d, correction, err
}

// holdView returns when the operator is done with a view, or it must end.
func (n *Node) holdView(ctx context.Context, held *heldCopy) {
	for held.view.Check() == nil && !n.copies.idle(held) {
		select {
		case <-ctx.Done():
			return
		case <-n.stop:
			return
		case <-time.After(checkViewEvery):
		}
	}
}
