package core

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// receive takes a leader's question about a silent voter, or the answer to one of this node's own.
func (h *Healing) receive(from cluster.NodeID, r *wire.Reader) {
	question, verdict := heal.ReadQuestion(r)
	if _, known := h.known.Node(question.Dead); r.Close() != nil || !known {
		return
	}
	if verdict == 0 {
		h.relayFor(question)
		h.passToSpares(from, question)
		h.send(from, link.Data, question.Append(wire.Append(nil, kindHealing), h.answer(question)))
	} else if repair := h.find(question.Group, question.Dead); repair != nil {
		repair.Hear(from, verdict, h.node.Awake())
	}
}

// testify says whether this node has anything against replacing another.
func (h *Healing) testify(id cluster.NodeID) heal.Verdict {
	switch dead, _ := h.known.Node(id); {
	case h.Holds.Cover(dead, h.node.Wall()):
		return heal.Held
	case h.silence(id) < h.config.Cluster.ReplacesAfter():
		return heal.Heard
	}
	return heal.Silent
}

// answer speaks as a voter of the asker's group, or else as a spare. A spare
// goes on watching while it objects, so that no second wait follows the first.
func (h *Healing) answer(q heal.Question) heal.Verdict {
	self, _ := h.known.Node(h.config.Self)
	objection := h.testify(q.Dead)
	switch {
	case h.replicas.find(q.Group) != nil:
		return objection
	case !h.maySpare(self):
		return heal.Taken
	case h.Holds.Cover(self, h.node.Wall()):
		objection = heal.Held
	case !h.node.DiskOK() || h.replicas.directory.Incomplete():
		objection = heal.Unfit
	}
	q.Claim = q.Claim && objection == heal.Silent
	verdict := h.spare.Answer(q, q.Group == cluster.CatalogID, h.spareView())
	if verdict >= heal.Ready && objection != heal.Silent {
		return objection
	}
	return verdict
}

func (h *Healing) spareView() heal.SpareView {
	view := heal.SpareView{
		Self: h.config.Self, Nodes: h.known.Nodes, Groups: map[cluster.GroupID]cluster.Members{},
		Now: h.node.Awake(), ReplaceAfter: h.config.Cluster.ReplacesAfter(),
	}
	for _, g := range h.replicas.held {
		if members := h.known.MembersOf(g.id); members.Has(view.Self) {
			view.Groups[g.id] = members
		}
	}
	return view
}

// watch has a spare call on the nodes that it has missed. It shares no group with them, so it gets no heartbeats.
func (h *Healing) watch() {
	if h.spare.Idle() {
		return
	}
	votes := map[cluster.NodeID]bool{}
	for _, members := range h.known.AllGroups() {
		for _, id := range members.Voters {
			votes[id] = true
		}
	}
	for _, members := range h.known.AllGroups() {
		for _, s := range members.StandIns {
			// A spare that dies half way, and the node whose place it shares, are no outage.
			votes[s.Node] = votes[s.Node] && (s.Node == s.Place || !votes[s.Place])
		}
	}
	voters := slices.DeleteFunc(slices.Clone(h.known.Nodes), func(n cluster.Node) bool { return !votes[n.ID] })
	missed := h.spare.Tick(h.spareView(), voters, h.silenceAllowingForBridges())
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(append(h.parties(), missed)...)))) {
		h.mesh.Ping(h.node.Now(), id)
	}
}
