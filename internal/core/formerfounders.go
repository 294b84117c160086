package core

import (
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Founders that were all replaced, and are given to init again, found a second cluster unless they know of some later node.
// No cluster file need list one that joined by a seed. So such nodes call them, and a call from beyond a file stops a census.
// A founder that was forgotten has given up its address, and is not called. So the last ones are forgotten only
// once the operator has a file that lists the later nodes, as every operator of the third level had. See journal/bugs/C1b-former-founders-given-to-init.md.

// calledFounders is one more than a census may leave out.
const calledFounders = 2

// callFormerFounders calls often enough that a founder hears it before it answers any census (see census.hasListened).
// Those that it calls need not be former members: one that still runs stops such a census by its own answer.
func (r *registrar) callFormerFounders() {
	records, self := r.config.Register.Records, r.config.Self
	joined := int(self) <= len(records) && records[self-1].Joined != 0
	if !joined || r.node.Awake() < r.callAt || !r.known.Catalog.IsVoter(self) {
		return
	}
	r.callAt = r.node.Awake() + r.node.Timing.MaxSupport/2
	called := 0
	for _, n := range r.known.Nodes[:len(r.config.Cluster.Founders())] {
		if called < calledFounders && !n.Forgotten && !r.known.Catalog.IsVoter(n.ID) {
			r.tell(n.ID)
			called++
		}
	}
}

// mustGoOnCalling reports whether the other founders could found some group anew, with none of them called, if a node were forgotten.
func (r *registrar) mustGoOnCalling(n cluster.Node) bool {
	joined := func(record cluster.Record) bool { return record.Joined != 0 && record.Added && !record.Forgotten }
	if n.Added || !slices.ContainsFunc(r.config.Register.Records, joined) {
		return false
	}
	founders := r.known.Nodes[:len(r.config.Cluster.Founders())]
	others := slices.DeleteFunc(slices.Clone(founders), func(other cluster.Node) bool { return other.Forgotten || other.ID == n.ID })
	// Where every founder is in every group, no census can leave one out.
	return len(others) < min(calledFounders, len(founders)-r.config.Cluster.Replicas+1)
}

func errLastFounders(name string) error {
	return fmt.Errorf("%s is among the last founders, whose addresses the cluster keeps calling, since with the first cluster file, init on the founders' machines "+
		"would found a second, empty cluster; replace every copy of that file with what holdfast nodes prints, and give the new one to this command as --cluster", name)
}
