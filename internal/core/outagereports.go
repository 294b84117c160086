package core

import (
	"math"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// In a large cluster each node asks one voter of the catalog, once a second, when that last knew each group to have a leader.
// A report only ever speaks for a group, so silence never passes for health. A node that gets none asks the groups itself.

// outageReports is the state of a node that asks for those.
type outageReports struct {
	// These are by its time awake. Both are zero until it first asks.
	heardAt, askAt time.Duration
	turn           int // of the catalog's voters
	answered       bool
}

func (o *outages) isLarge() bool { return len(o.known.Nodes) > fewNodes && o.known.HasCatalog() }

// awaitsBirth reports whether the node is a new founder that has yet to hear of the catalog's birth. No group has a leader before that.
func (o *outages) awaitsBirth() bool {
	return o.isLarge() && o.config.Fresh && o.config.Register.Cluster == 0
}

func (o *outages) givesReports() bool {
	return o.isLarge() && o.known.MembersOf(cluster.CatalogID).IsVoter(o.config.Self)
}

// hasReports is true of a node that is cut off too, which knows that no group serves it.
func (o *outages) hasReports() bool {
	return o.isLarge() && (o.node.Awake()-o.reports.heardAt < askAfterQuiet*o.node.Timing.Patience || o.directory.health.cutOff())
}

// askForReport keeps to one voter for as long as that answers, and speaks for every group.
func (o *outages) askForReport() {
	r, awake := &o.reports, o.node.Awake()
	if !o.isLarge() || o.givesReports() || awake < r.askAt || o.awaitsBirth() {
		return
	}
	if r.askAt == 0 {
		r.heardAt, r.turn = awake, int(o.config.Self)
	} else if !r.answered || o.anyQuiet() {
		r.turn++
	}
	r.askAt, r.answered = awake+o.node.Timing.Timeout, false
	voters := o.directory.votersByNearness(cluster.CatalogID)
	if len(voters) == 0 {
		return
	}
	o.send(voters[r.turn%len(voters)], link.Data, wire.Append(nil, kindAskOutages))
}

func (o *outages) noteReport() {
	r, awake := &o.reports, o.node.Awake()
	r.heardAt, r.askAt, r.answered = awake, awake+o.node.Timing.Patience, true
}

// anyQuiet reports whether the reports have lately left out a group, perhaps since their sender cannot reach it.
func (o *outages) anyQuiet() bool {
	for _, id := range o.known.Open {
		if w := o.watches[cluster.GroupID(id)]; w != nil && o.reports.heardAt-w.ledAt >= askAfterQuiet*o.node.Timing.Patience {
			return true
		}
	}
	return false
}

func (o *outages) sendReport(to cluster.NodeID) {
	if o.wanted = true; !o.givesReports() {
		return
	}
	report := wire.Append(nil, kindOutages)
	for _, id := range o.known.Open {
		if w := o.watches[cluster.GroupID(id)]; w != nil && w.seen {
			report = wire.Append(report, uint64(id), uint64((o.node.Awake() - w.ledAt).Milliseconds()))
		}
	}
	o.send(to, link.Data, report)
}

func (o *outages) receiveReport(r *wire.Reader) {
	for r.More() {
		id, age := cluster.GroupID(r.UpTo(uint64(cluster.CatalogID))), time.Duration(min(r.Uint(), math.MaxUint32))*time.Millisecond
		if w := o.watches[id]; w != nil && !r.Failed() && !w.suspected { // one that is suspected must answer this node itself
			w.ledAt = max(w.ledAt, o.node.Awake()-age)
		}
	}
	o.noteReport()
}
