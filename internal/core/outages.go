package core

import (
	"maps"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// outages is what a node knows of which groups have stopped serving.
//
// Its own replicas tell it about their groups. It asks the voters of any other group for their leader. In a large cluster a session
// from every node to every group costs too much, so there the catalog's voters ask for all: see outagereports.go.
type outages struct {
	*shared
	directory *Directory

	wanted  bool // somebody has called StoppedGroups
	stopped map[cluster.GroupID]bool
	watches map[cluster.GroupID]*watch
	reports outageReports
}

// watch is the state of one group.
type watch struct {
	ledAt     time.Duration // when it was last known to have a leader, by the node's time awake
	seen      bool          // until then, ledAt is only when the watch began
	suspected bool          // a request has gone unanswered since
	failedAt  time.Duration // when one last ran out of time or of members, with no sign of a leader
	askAt     time.Duration
	turn      int // of its voters
}

// A group is asked after so many times Timing.Patience without a sign of a leader, and after more it counts as stopped.
const askAfterQuiet, stoppedAfterQuiet = 2, 5

// StoppedGroups returns the groups that this node finds to have no leader. Directory.Version changes whenever they do.
func (c *Core) StoppedGroups() map[cluster.GroupID]bool {
	c.Directory.outages.wanted = true
	return maps.Clone(c.Directory.outages.stopped)
}

func (o *outages) sawLeader(g cluster.GroupID) {
	if w := o.watches[g]; w != nil {
		w.ledAt, w.seen, w.suspected, w.askAt = o.node.Awake(), true, false, 0
	}
}

// noteUnanswered counts a group as stopped shortly before a request to it runs out of time, so its client finds that in CLUSTER INFO.
func (o *outages) noteUnanswered() {
	now, patience := o.node.Now(), o.node.Timing.Patience
	for _, r := range o.directory.origin.queue {
		if r.waiter == nil || len(r.refusedBy) == 0 && now-r.arrived < patience {
			continue
		}
		if w := o.watches[r.group]; w != nil && o.directory.replicas.find(r.group) == nil {
			if w.suspected = true; now-r.arrived >= StartWithin && o.node.Awake()-w.ledAt >= patience {
				w.failedAt = o.node.Awake()
			}
		}
	}
}

// noteNoMajority follows a request that every member in reach has refused.
func (o *outages) noteNoMajority(g cluster.GroupID) {
	if w := o.watches[g]; w != nil {
		w.suspected, w.failedAt = true, o.node.Awake()
		o.review(g)
	}
}

func (o *outages) review(g cluster.GroupID) {
	if stopped := o.judge(g, o.watches[g]); stopped != o.stopped[g] {
		o.stopped[g] = stopped
		o.directory.version++
	}
}

func (o *outages) tick() {
	if !o.wanted {
		return
	}
	o.noteUnanswered()
	o.askForReport()
	for _, id := range o.known.Open {
		g := cluster.GroupID(id)
		if o.watches[g] == nil {
			o.watches[g] = &watch{ledAt: o.node.Awake()}
		}
		o.review(g)
	}
}

func (o *outages) judge(id cluster.GroupID, w *watch) (stopped bool) {
	quiet := func() int { return int((o.node.Awake() - w.ledAt) / o.node.Timing.Patience) }
	switch g := o.directory.replicas.find(id); {
	case g != nil:
		if g.Guard.Leader() != 0 && !g.Guard.RestsOnLoss() || g.Guard.Leader() == 0 && g.hop.Node != 0 {
			o.sawLeader(id)
		}
	case !o.known.HasCatalog(): // groups then name no leader
		o.sawLeader(id)
	case o.awaitsBirth():
	case w.suspected:
		if o.node.Awake()-w.ledAt >= o.node.Timing.Timeout || w.failedAt > w.ledAt {
			o.ask(id, w)
		}
	case o.givesReports() && quiet() > 0, quiet() >= askAfterQuiet && !o.hasReports():
		o.ask(id, w)
	}
	return quiet() >= stoppedAfterQuiet || w.failedAt > w.ledAt
}

// ask keeps to one voter for as long as that names a leader.
func (o *outages) ask(g cluster.GroupID, w *watch) {
	if o.node.Awake() < w.askAt {
		return
	}
	if w.askAt != 0 {
		w.turn++
	}
	w.askAt = o.node.Awake() + o.node.Timing.Timeout
	if voters := o.directory.votersByNearness(g); len(voters) > 0 {
		o.send(voters[w.turn%len(voters)], link.Data, wire.Append(nil, kindAskLeader, uint64(g)))
	}
}
