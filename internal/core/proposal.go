package core

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

// A write to the catalog that gets no answer may still be committed, long after its proposer has given up. Three rules deal with that.
// A node writes only just after the catalog has answered a read, so a catalog that is out of reach is left with nothing to commit.
// A proposal that was written and not answered is said to be in doubt. And the catalog's leader reads every revision that
// is committed, so none lies unseen until the next change, by when the checks that allowed it would be long out of date.

// Proposal has the catalog decide a change of the cluster's nodes or groups. Call it again until it reports that this is done.
func (c *Core) ProposeChange(p cluster.Proposal) (done bool, err error) {
	if c.config.Register.Cluster == 0 && c.known.HasCatalog() {
		return false, nil
	}
	changes, err := c.Description().Decide(p)
	if err == nil && !changes.IsEmpty() {
		err = c.registrar.objection(p)
	}
	ready := true
	for i := 0; p.Kind == cluster.RemoveGroups && i < len(changes.Groups) && ready && err == nil; i++ {
		ready, err = c.registrar.retire(changes.Groups[i].ID)
	}
	if err != nil {
		return false, cluster.Refused{Reason: err}
	}
	silent := c.registrar.yetToConfirm(p)
	c.confirmation.ask(silent, c.confirmation.askVoters)
	// A group of an earlier release may be using an ID that this node's cluster file lacks.
	if ready && len(silent) == 0 && !changes.IsEmpty() && !c.Directory.Incomplete() {
		c.registrar.write(p, changes)
	}
	return changes.IsEmpty(), nil
}

// Undecided says why a proposal is neither granted nor refused yet. Unless that is cluster.ErrInDoubt, this node has left nothing that could grant it later.
func (c *Core) Undecided(p cluster.Proposal) error {
	if slices.Contains(c.registrar.inDoubt, proposalKey(p)) {
		return cluster.ErrInDoubt
	}
	if silent := c.registrar.yetToConfirm(p); len(silent) > 0 {
		return fmt.Errorf("%s may still be a member, since %s", p.Node.Name, describeSilent(silent))
	}
	return errors.New("the catalog, which records the cluster's nodes and groups, has no leader within reach")
}

func proposalKey(p cluster.Proposal) string { return fmt.Sprint(p.Kind, " ", p.Subject()) }

// yetToConfirm lists the groups that must say who their members are before a node is forgotten, which cannot be undone.
// All of a group's voters will do in the place of its leader, since its election may be waiting for the very node that is gone.
func (r *registrar) yetToConfirm(p cluster.Proposal) []cluster.GroupID {
	if p.Kind != cluster.Forget {
		return nil
	}
	since := r.node.Now() - r.confirmation.lasts()
	return slices.DeleteFunc(r.confirmation.unconfirmed(since), func(g cluster.GroupID) bool { return r.confirmation.heardAllVoters(g, since) })
}

func (r *registrar) objection(p cluster.Proposal) error {
	subject, _ := r.known.Named(p.Node.Name)
	for g, members := range r.known.AllGroups() {
		if p.Kind == cluster.Forget && members.Has(subject.ID) {
			return cluster.ErrMember(subject.Name, g)
		}
	}
	switch {
	case r.config.Register.Cluster == 0:
		return ErrNoCatalog
	case p.Kind == cluster.Forget && !p.FileIsCurrent && r.mustGoOnCalling(subject):
		return errLastFounders(subject.Name)
	case r.config.Register.Revision == 0 && max(int(r.Directory.inUse), len(r.config.Roster)) > len(r.known.Nodes):
		return fmt.Errorf("the cluster file on %s lacks a node that was appended to it; copy the newest there, or use another seed", r.name(r.config.Self))
	}
	return nil
}

// write proposes the next revision if the catalog has just answered a read for a proposal, and otherwise begins such a read.
func (r *registrar) write(p cluster.Proposal, changes cluster.Changes) {
	if r.node.Now() >= r.mayWriteUntil {
		r.read(func() { r.mayWriteUntil = r.node.Now() + r.node.Timing.Timeout })
		return
	}
	if r.asking {
		return
	}
	if r.mayWriteUntil = 0; !slices.Contains(r.inDoubt, proposalKey(p)) {
		r.inDoubt = append(r.inDoubt, proposalKey(p))
	}
	base := r.config.Register.Revision
	r.askCatalog(func() { r.adopt(base, changes) }, "SET", revisionKey(base+1), string(changes.Encode()), "NX", "GET")
}

// read takes the catalog's next revision. If there is none it calls isCurrent, which may be nil. It does
// nothing if another request is under way, or has only just failed.
func (r *registrar) read(isCurrent func()) {
	if r.asking || r.node.Awake() < r.retryAt || r.config.Register.Cluster == 0 {
		return
	}
	r.askCatalog(func() {
		if r.hasRead = true; isCurrent != nil {
			isCurrent()
		}
	}, "GET", revisionKey(r.config.Register.Revision+1))
}

func revisionKey(revision uint64) string { return fmt.Sprint("nodes:", revision) }

// askCatalog runs a command that replies with the next revision, and adopts that. It calls vacant if there was none.
func (r *registrar) askCatalog(vacant func(), command ...string) {
	r.asking = true
	base := r.config.Register.Revision
	r.Catalog.Do(func(earlier resp.Reply, err error) {
		decided, ok := cluster.DecodeChanges([]byte(earlier.Text))
		switch r.asking = false; {
		case err != nil || earlier.Kind == resp.Bulk && !ok:
			r.retryAt = r.node.Awake() + r.node.Timing.Timeout
		case earlier.Kind == resp.Bulk:
			r.adopt(base, decided)
		default:
			vacant()
		}
	}, command...)
}

func (r *registrar) adopt(base uint64, decided cluster.Changes) {
	if r.take(r.config.Register.Cluster, decided) {
		r.announce(base) // whoever wrote it may have died before it told anyone
	}
}

// followCatalog has the catalog's leader look for a new revision whenever its log has grown.
func (r *registrar) followCatalog() {
	if g := r.Replicas.find(cluster.CatalogID); g != nil && g.Guard.Leads() && g.AppliedIndex() > r.readThrough {
		applied := g.AppliedIndex()
		r.read(func() { r.readThrough = applied })
	}
}
