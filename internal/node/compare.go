package node

import (
	"bytes"
	"context"
	"errors"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/storage"
)

// pageWeight ends a page of records.
const pageWeight = 1 << 20

// Compare proposes that the replicas of a group that this node leads compare their data. It
// returns the index at which they will, if the entry commits.
func (n *Node) Compare(ctx context.Context, g cluster.GroupID) (index uint64, err error) {
	err = n.until(ctx, func() (done bool, err error) {
		index, err = n.core.Replicas.Compare(g)
		return index != 0, err
	})
	return index, err
}

// CompareAsItStands begins a digest of this node's replica at whatever index it has reached, and
// returns that index. It needs no leader, and the other replicas do not hear of it.
func (n *Node) CompareAsItStands(ctx context.Context, g cluster.GroupID) (index uint64, err error) {
	begun := make(chan error, 1)
	n.post(func() {
		m := n.machine(g)
		m.jobs.put(job{task: func() error {
			begun <- m.compare(apply.Comparison{Requested: true})
			return nil
		}})
	})
	select {
	case err := <-begun:
		return n.Copy(g).Index, err
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-n.loopDone:
		return 0, errStopped
	}
}

// Copy returns this node's part in a group's latest comparison.
func (n *Node) Copy(g cluster.GroupID) Copy {
	_, latest := n.copies.use(g)
	return latest
}

// Page is some of the records in a range.
type Page struct {
	Records []digest.Record `json:"records"`
	// Next is the key to go on from, or empty at the end of the range.
	Next []byte `json:"next,omitempty"`
}

// CopyRecords reads the data that a requested comparison has digested.
func (n *Node) CopyRecords(ctx context.Context, g cluster.GroupID, index uint64, keys digest.Range) (page Page, err error) {
	held, latest := n.copies.use(g)
	if latest.Index != index || latest.Digest == nil {
		return page, errViewReleased
	}
	weight := 0
	err = held.view.Scan(ctx, keys, func(key, value []byte) bool {
		if weight >= pageWeight {
			page.Next = bytes.Clone(key)
			return false
		}
		weight += digest.Weight(key, value)
		page.Records = append(page.Records, digest.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	})
	if errors.Is(err, storage.ErrClosed) {
		err = errViewReleased
	}
	return page, err
}

// ReleaseCopy says that the operator needs the data of a comparison no longer. A digest that
// is still under way goes on.
func (n *Node) ReleaseCopy(g cluster.GroupID, index uint64) {
	if held, latest := n.copies.use(g); latest.Index == index && latest.Digest != nil {
		held.end(errViewReleased)
	}
}
