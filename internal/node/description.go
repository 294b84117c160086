package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/storage"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// ErrRenumbered is the failure of a node whose provisional ID the catalog has given to another. Start it again.
var ErrRenumbered = errors.New("a node that joined has taken this one's place in the cluster file's order, so it must start again under the next number")

// Describe returns what the cluster file and the data directory say of the cluster. It has no File if neither says anything.
func (o Options) Describe() (cluster.Description, error) {
	if o.Described.File != nil {
		return o.Described, nil
	}
	recalled := o.Recall()
	if o.ClusterFile == "" {
		return recalled, nil
	}
	file, err := cluster.Load(o.ClusterFile)
	if err != nil {
		return cluster.Description{}, err
	}
	d := cluster.Description{File: file, Register: recalled.Register, MovedSlots: recalled.MovedSlots}
	return d, d.CheckFile()
}

// Recall returns what the data directory alone says of the cluster.
func (o Options) Recall() cluster.Description {
	recalled, _ := datadir.RecallDescription(o.FS, o.DataDir)
	return recalled
}

// CheckDirectory says why the data directory cannot be this node's in a cluster, if it cannot.
func (o Options) CheckDirectory(d cluster.Description) error { return storage.CheckOwner(o.disk(d)) }

// description is the core's, for other goroutines.
type description struct {
	latest  atomic.Pointer[cluster.Description]
	changed chan struct{} // has room for one
}

// Description returns what the node knows of its cluster's settings and nodes.
func (n *Node) Description() cluster.Description { return *n.description.latest.Load() }

// publishDescription runs on the loop.
func (n *Node) publishDescription() {
	d, old := n.core.Description(), n.description.latest.Load()
	if old != nil && old.File == d.File && old.Register.Cluster == d.Register.Cluster && old.Register.Revision == d.Register.Revision &&
		slices.Equal(old.MovedSlots, d.MovedSlots) {
		return
	}
	n.config, n.network.reviewAt = d.Config(), 0
	n.description.latest.Store(&d)
	select {
	case n.description.changed <- struct{}{}:
	default:
	}
}

// keepDescription records each description on disk, and fails if one says that this process is no longer the node.
func (n *Node) keepDescription(before cluster.Description) error {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-n.stop:
			return nil
		case <-n.description.changed:
		case <-retry:
		}
		d := n.Description()
		if d.Register.Cluster == 0 {
			continue
		}
		err := n.store.RecordDescription(d)
		if err := checkPlace(n.self, before, d); err != nil {
			return err
		}
		if before = d; err == nil {
			err = n.recordRoster(d)
		}
		if err != nil && retry == nil {
			n.options.Logger.Warn("cannot note the cluster's nodes in the data directory; trying again until it can", "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(watchEvery)
		}
	}
}

func (n *Node) recordRoster(d cluster.Description) error {
	return n.store.ExtendRoster(d.Config().Names(), len(d.Register.Records))
}

// checkPlace says why a process must stop on learning a newer description, if it must.
func checkPlace(self cluster.Node, before, after cluster.Description) error {
	was, _ := before.Config().Named(self.Name)
	is, _ := after.Config().Named(self.Name)
	record, _ := after.Register.Named(self.Name)
	switch {
	case is.Forgotten:
		return cluster.ErrForgotten(self.Name)
	case record.Joined > before.Register.Revision && !is.SamePlace(was):
		return fmt.Errorf("another machine has joined as %s, at %s; leave this one off, or empty its data directory and join under a new name", self.Name, is.Peer)
	case is.ID != self.ID:
		return ErrRenumbered
	}
	return nil
}

// Proposal has the catalog decide a change of the cluster's nodes, and returns once it has. It may safely be repeated.
func (n *Node) ProposeChange(ctx context.Context, p cluster.Proposal) error {
	var undecided error
	err := n.until(ctx, func() (bool, error) {
		defer n.publishTopology() // so that the caller finds the decision in Description
		done, err := n.core.ProposeChange(p)
		undecided = n.core.Undecided(p)
		return done, err
	})
	if _, refused := errors.AsType[cluster.Refused](err); err == nil || refused {
		return err
	}
	return cmp.Or(undecided, err)
}

// LearnRegister takes a register that has come by another way than the links.
func (n *Node) LearnRegister(r cluster.Register) { n.post(func() { n.core.LearnRegister(r) }) }

// Testify is core.Core.Testify.
func (n *Node) Testify() (t core.Testimony, err error) {
	err = n.ask(func() error {
		t = n.core.Testify()
		return nil
	})
	return t, err
}

// IsEmptied is core.Core.IsEmptied, and is false once the node has stopped.
func (n *Node) IsEmptied() bool {
	var emptied bool
	return n.ask(func() error { emptied = n.core.IsEmptied(); return nil }) == nil && emptied
}

// HearTestimony is core.Core.HearTestimony.
func (n *Node) HearTestimony(t core.Testimony) { n.post(func() { n.core.HearTestimony(t) }) }

// LearnFile takes another node's cluster file in the place of a copy that lists fewer nodes.
func (n *Node) LearnFile(file *cluster.Config) {
	n.post(func() {
		known := n.core.Description()
		if next, err := known.WithFile(file); err == nil && known.FileIsCopy && len(next.Config().Nodes) > len(known.Config().Nodes) {
			n.core.SetCluster(file)
		}
	})
}
