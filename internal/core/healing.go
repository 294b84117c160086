package core

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// Healing gives package heal its facts, and carries out its decisions. This file is the
// leader's side, and healanswers.go that of the voters and spares that it asks.
type Healing struct {
	*shared
	// Holds are those that operators have told this node of. The caller sets them, and keeps them on disk.
	Holds heal.Holds

	replicas *Replicas
	roundAt  time.Duration
	repairs  []*repair
	spare    heal.Spare
	overdue  map[overdueRepair]time.Duration // when each was last asked about; see healrelays.go
}

// repair is the case of one silent voter, in a group that this node leads.
type repair struct {
	*heal.Case
	group      cluster.GroupID
	step       heal.Step
	reported   heal.Step
	reportedAt time.Duration
	refusal    error // of the change that the step calls for
}

// HealingEvent is the Kind of the LeaderEvent that says that healing has taken a step, or has begun to wait.
const HealingEvent = "healing"

func (h *Healing) tick() {
	if h.node.Awake() < h.roundAt {
		return
	}
	h.roundAt = h.node.Awake() + heal.AskEvery
	h.dropRelays()
	h.watch()

	var open []*repair
	choices := map[cluster.StandIn]spareChoice{}
	for _, g := range h.replicas.held {
		if !g.Guard.Leads() {
			continue
		}
		h.promoteHeir(g)
		for _, id := range g.Members().Voters {
			if h.silence(id) < heal.SuspectAfter && !heal.Unfinished(g.Members(), id, g.Guard.FullSize) {
				continue
			}
			wanted := cluster.StandIn{For: id, Place: g.Members().PlaceOf(id)}
			if _, made := choices[wanted]; !made {
				choices[wanted] = h.rankSpares(id, wanted.Place)
			}
			r := cmp.Or(h.find(g.id, id), &repair{Case: heal.Open(id, h.node.Awake()), group: g.id})
			open = append(open, r)
			h.advance(g, r, choices[wanted])
		}
	}
	h.repairs = open
}

func (h *Healing) find(g cluster.GroupID, dead cluster.NodeID) *repair {
	if i := slices.IndexFunc(h.repairs, func(r *repair) bool { return r.group == g && r.Dead == dead }); i >= 0 {
		return h.repairs[i]
	}
	return nil
}

// silence is how long ago this process last heard a node, directly or through a relay.
func (h *Healing) silence(id cluster.NodeID) time.Duration {
	if id == h.config.Self {
		return 0
	}
	silence := h.mesh.Silence(h.node.Now(), id)
	if peer := h.node.Peer(id); peer != nil && peer.Silence() < h.node.Age() {
		return min(silence, peer.Silence())
	}
	return silence
}

// advance takes a repair's next step, and asks what the one after depends on.
func (h *Healing) advance(g *group, r *repair, choice spareChoice) {
	view := h.viewOf(g)
	spares := slices.DeleteFunc(slices.Clone(choice.spares), view.Members.Has)
	r.Hear(h.config.Self, h.testify(r.Dead), view.Now)
	for _, id := range spares {
		if spare, _ := h.known.Node(id); h.Holds.Cover(spare, h.node.Wall()) {
			r.Hear(id, heal.Held, view.Now) // it may have been down when the hold was given
		}
	}
	r.step, r.refusal = r.Next(view, spares, choice.begun), nil
	if change, needed := r.step.Change(r.Dead); needed {
		if change.Kind == replica.Promote && h.mayLeaveFirst(g, r.Dead, change.Node) {
			change = replica.Change{Kind: replica.Remove, Node: r.Dead, Force: true}
		}
		_, r.refusal = h.replicas.ChangeWithinZones(g.id, change)
	}
	if view.Finalized && len(spares) > 0 {
		question := heal.Question{Group: g.id, Dead: r.Dead, Place: view.Members.PlaceOf(r.Dead), Unrelated: h.unrelatedTo(r.Dead, view.Members.Voters)}
		h.relayFor(question)
		for _, id := range slices.Concat(view.Witnesses, spares) {
			question.Claim = r.step == heal.Step{State: heal.Claiming, Node: id}
			h.send(id, link.Data, question.Append(wire.Append(nil, kindHealing), 0))
		}
	}
	if h.statusOf(r).Due && r.step != r.reported {
		r.reported, r.reportedAt = r.step, view.Now
		h.world.Report(LeaderEvent{
			Time: h.node.Wall(), Group: int(g.id), Term: g.Term(), Kind: HealingEvent,
			Leader: h.name(h.config.Self), Reason: string(r.step.State), Evidence: r.step.Describe(r.Dead, h.known.Nodes),
		})
	}
}

// mayLeaveFirst reports whether a dead voter goes before its spare is promoted, as in a catalog that has shrunk. There the
// promotion could break the rule of zones, and would leave no voter too many to show that a removal is due. The
// spare must have caught up, and the catalog keeps as many voters as the other groups have. The removal is
// forced only for its size, so the list must be recorded as for any other: healing cannot say that a voter is gone for good.
func (h *Healing) mayLeaveFirst(g *group, dead, spare cluster.NodeID) bool {
	members := g.Members()
	acked, _ := g.Leader.Progress(spare)
	hasShrunk := len(members.Voters) > h.config.Cluster.Replicas && len(members.Voters) < g.Guard.FullSize
	return hasShrunk && acked >= members.Index && g.core.Catalog.awaitRecord(g, replica.Change{Kind: replica.Remove, Node: dead}) == nil
}

// promoteHeir gives a spare the place that a dead voter has left already, in a group that is short of voters.
func (h *Healing) promoteHeir(g *group) {
	members := g.Members()
	for _, s := range members.StandIns {
		if !members.IsVoter(s.Node) && !members.Has(s.For) && len(members.Voters) < g.Guard.FullSize {
			_, _ = h.replicas.ChangeWithinZones(g.id, replica.Change{Kind: replica.Promote, Node: s.Node}) // the next round tries again
		}
	}
}

// unrelatedTo returns the voters that this process saw fall silent at least replace_after before or after the dead one.
func (h *Healing) unrelatedTo(dead cluster.NodeID, voters []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(voters), func(id cluster.NodeID) bool {
		return h.silence(id) < heal.SuspectAfter || (h.missedFor(id)-h.missedFor(dead)).Abs() < h.config.Cluster.ReplacesAfter()
	})
}

// missedFor is the part of a node's silence in which this process has been awake.
func (h *Healing) missedFor(id cluster.NodeID) time.Duration { return min(h.silence(id), h.node.Age()) }

func (h *Healing) viewOf(g *group) heal.View {
	outOfContact := func(id cluster.NodeID) bool { return h.node.Peer(id) == nil || !h.node.Peer(id).TwoWay() }
	return heal.View{
		Self: h.config.Self, Members: g.Members(), FullSize: g.Guard.FullSize,
		Now: h.node.Awake(), ReplaceAfter: h.config.Cluster.ReplacesAfter(),
		Disputed: g.copies.Unsettled(), Finalized: g.level >= level.Fourth,
		Witnesses: slices.DeleteFunc(slices.Clone(g.Members().Voters), outOfContact), Silence: h.silence, Troubled: h.troubledDisks(g.Members().Learners),
		Unfillable: slices.DeleteFunc(slices.Clone(g.Members().Learners), func(id cluster.NodeID) bool { return !g.Leader.TakesNoSnapshot(id) }),
	}
}

func (h *Healing) troubledDisks(ids []cluster.NodeID) map[cluster.NodeID]heal.Disk {
	disks := map[cluster.NodeID]heal.Disk{}
	for _, id := range ids {
		if peer := h.node.Peer(id); peer != nil && peer.TwoWay() && !peer.DiskOK() {
			disks[id] = heal.Disk{IsFull: peer.Fullness() >= guard.Full, Syncs: peer.Synced()}
		}
	}
	return disks
}

// spareChoice lists the spares that could take a node's place, best first, and those of them that have begun to.
type spareChoice struct{ spares, begun []cluster.NodeID }

// rankSpares goes by the directory alone, so that all the dead node's leaders agree. The
// best spare shares fewest hosts and racks with the voters that it would join.
func (h *Healing) rankSpares(dead, place cluster.NodeID) (choice spareChoice) {
	spares := slices.DeleteFunc(slices.Clone(h.known.Nodes), func(n cluster.Node) bool { return n.Zone != h.zone(dead) || !h.maySpare(n) })
	if len(spares) == 0 {
		return choice
	}
	working, standsIn, crowding := map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}, map[cluster.NodeID]int{}
	for g, members := range h.known.AllGroups() {
		for _, id := range members.All() {
			working[id] = working[id] || g != cluster.CatalogID
		}
		for _, s := range members.StandIns {
			standsIn[s.Node] = standsIn[s.Node] || s.Place == place
		}
		if i := slices.Index(members.Voters, dead); i >= 0 {
			staying := slices.Delete(slices.Clone(members.Voters), i, i+1)
			for _, n := range spares {
				crowding[n.ID] += h.known.Crowding(n, staying)
			}
		}
	}
	for _, n := range spares {
		if h.known.Catalog.Has(n.ID) && !standsIn[n.ID] {
			crowding[n.ID] = math.MaxInt32 // it goes last, since it cannot take the dead node's seat there too
		}
		if standsIn[n.ID] {
			choice.begun = append(choice.begun, n.ID)
		}
		if standsIn[n.ID] || !working[n.ID] {
			choice.spares = append(choice.spares, n.ID)
		}
	}
	slices.SortStableFunc(choice.spares, func(a, b cluster.NodeID) int { return crowding[a] - crowding[b] })
	return choice
}

func (h *Healing) maySpare(n cluster.Node) bool { return n.Spare && !n.Retired && !h.Holds.Drained(n) }

// RepairStatus says what a leader is doing about one silent voter. Its JSON form is part of GET /status.
type RepairStatus struct {
	Group int        `json:"group"`
	Node  string     `json:"node"`
	State heal.State `json:"state"`
	// Due means that the voter has been silent for replace_after, or that its replacement has begun.
	Due bool `json:"due"`
	// Text says in plain words what is being done, or why nothing is.
	Text string `json:"text"`
}

// Status describes the silent voters of the groups that this node leads, and the holds in force.
func (h *Healing) Status() (repairs []RepairStatus, holds heal.Holds) {
	for _, r := range h.repairs {
		repairs = append(repairs, h.statusOf(r))
	}
	return repairs, slices.DeleteFunc(h.Holds.InForce(h.node.Wall()), h.isMoot)
}

// isMoot reports whether a hold is for a drained node that is gone for good, or that is no spare and has replicas again.
func (h *Healing) isMoot(hold heal.Hold) bool {
	if hold.Purpose != heal.Drained {
		return false
	}
	n, _ := h.known.Named(hold.Node)
	for g, members := range h.known.AllGroups() {
		if g != cluster.CatalogID && !n.Spare && members.Has(n.ID) {
			return true
		}
	}
	return n.Retired
}

func (h *Healing) statusOf(r *repair) RepairStatus {
	_, begun := r.step.Change(r.Dead)
	overdue := h.missedFor(r.Dead) >= h.config.Cluster.ReplacesAfter() && r.step.State != heal.TooSoon
	text := r.step.Describe(r.Dead, h.known.Nodes)
	stuck := r.refusal != nil && h.node.Awake()-r.reportedAt > h.node.Timing.Patience
	if stuck && (r.step.State != heal.Filling || errors.Is(r.refusal, replica.ErrBusy)) {
		text += ", but " + r.refusal.Error()
	} else if stuck && errors.Is(r.refusal, cluster.ErrZoneMajority) && r.group != cluster.CatalogID {
		text += ", but " + r.refusal.Error() + "; if it is short of voters, first run `holdfast add` with a node of another zone"
	}
	return RepairStatus{Group: int(r.group), Node: h.name(r.Dead), State: r.step.State, Due: begun || overdue, Text: text}
}
