package core

import (
	"errors"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/reads"
	"github.com/tarrow/holdfast/internal/replica"
)

// A backup cuts the whole cluster at one moment, in two rounds:
//
//  1. Each leader pauses: it keeps the writes that arrive out of its log.
//  2. Once all have answered, each logs a mark, but only if that very pause has lasted. It then serves those writes.
//
// Take any moment between the rounds. A write that precedes its group's mark had arrived before the pause, and so was
// sent before that moment. One that follows the mark was logged after it, by this leader or by one that holds the mark,
// and so was answered after that moment. No write before a mark can therefore follow from one after a mark.
//
// A clock only ends a pause that has gone on too long, which costs the backup another try. See journal/one-cut.md.

// MaxPause is the longest that a leader keeps writes waiting for a backup.
const MaxPause = time.Second

var (
	errBelowCuts   = errors.New("it is below level 6; run holdfast finalize")
	errPaused      = errors.New("another try to cut the cluster is under way")
	errPauseEnded  = errors.New("its writes could wait no longer, or its leader changed")
	errNotWritable = errors.New("it takes no writes now")
)

// Pause names one pause of a group's writes.
type Pause struct {
	Term   uint64 `json:"term"`
	Number uint64 `json:"number"`
}

// writePause is a group's latest pause.
type writePause struct {
	Pause
	lasts  bool
	endsAt time.Duration
	writes candidateQueue
}

// PauseWrites is the first round of a cut, for a group that this node leads. With a limit of zero it only checks that it could pause.
func (rs *Replicas) PauseWrites(id cluster.GroupID, limit time.Duration) (Pause, error) {
	if rs.Leads(id) == 0 {
		return Pause{}, replica.ErrNotLeader
	}
	g := rs.find(id).markDirty()
	p := &g.pause
	switch p.endIfDue(g); {
	case g.level < level.Sixth:
		return Pause{}, errBelowCuts
	case !g.Writable():
		return Pause{}, errNotWritable
	case limit <= 0:
		return Pause{}, nil
	case p.lasts:
		return Pause{}, errPaused
	}
	p.Pause, p.lasts, p.endsAt = Pause{g.Term(), p.Number + 1}, true, rs.node.Now()+min(limit, MaxPause)
	return p.Pause, nil
}

// MarkCut is the second round. Call it only once every group has paused. The mark may yet fail to commit.
func (rs *Replicas) MarkCut(id cluster.GroupID, pause Pause, cut entry.Cut) error {
	g := rs.find(id)
	if g == nil || !g.pause.lasts || g.pause.Pause != pause || rs.Leads(id) != pause.Term {
		return errPauseEnded
	}
	defer g.pause.end(g.markDirty())
	if g.proposeDraft(); !g.Writable() {
		return errNotWritable
	}
	g.Propose(entry.NewCut(cut))
	return nil
}

// EndCuts tells the replicas of the groups that this node leads that a backup needs its cut no longer.
// That takes an entry, since a replica that restarts or lags may have the mark still to apply.
func (rs *Replicas) EndCuts(backup uint64) {
	for _, g := range rs.held {
		if g.id != cluster.CatalogID && g.level >= level.Sixth && g.Writable() {
			g.markDirty().Propose(entry.NewCut(entry.Cut{Backup: backup}))
		}
	}
}

// IsDoubted reports whether this node has a replica of a group, whose data may be the wrong side of a dispute.
func (rs *Replicas) IsDoubted(id cluster.GroupID) bool { return rs.find(id) != nil && !rs.Answers(id) }

// keeps reports whether a request must wait for the pause to end, and if so keeps it.
func (p *writePause) keeps(g *group, route entry.Route, req *kv.Request) bool {
	if !p.lasts || !req.Write {
		return false
	}
	if !p.writes.add(0, route, req.Append(nil), 0) {
		p.end(g)
	}
	return p.lasts
}

func (p *writePause) endIfDue(g *group) {
	if p.lasts && (g.core.node.Now() >= p.endsAt || g.leading().term != p.Term) {
		p.end(g)
	}
}

func (p *writePause) end(g *group) {
	p.lasts = false
	for _, w := range p.writes.takeAll() {
		if request, err := kv.DecodeRequest(w.encoded); err == nil && g.Guard.Leads() {
			g.serve(w.route, &request, reads.ByLeader, 0)
		} else {
			g.reply(w.route, entry.NoLeader, nil)
		}
	}
}
