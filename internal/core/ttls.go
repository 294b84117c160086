package core

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
)

// All of this but awaitDate is for groups below the sixth level, which turn a TTL into a date. See count.go for the rest.
//
// A key's TTL must begin no earlier than its write arrived. A leader whose clocks have both stopped for
// a while cannot tell, and would take an old time for the present. Nor can any one other node. So the write
// waits until a majority's clocks have been read since it arrived, in the first of three ways:
//
//   - Its origin has held it, as through an election, has heard a majority meanwhile, and sends their time along.
//   - Its origin has asked the voters to tell the leader the time: see asktime.go.
//   - A majority has echoed a heartbeat that the leader sent after the write reached it.
//
// Only the last is believed if the time is much later than the leader thought. The gateway has one
// request under way for each slot of a connection, so the wait reorders no pipeline.

// undatedWrites is the writes that wait for a majority to tell the time.
type undatedWrites struct {
	origins      []*undatedOrigin
	count, bytes int
}

// undatedOrigin is one origin's part of them, in order of arrival, and the answers to that origin's questions.
type undatedOrigin struct {
	id      cluster.NodeID
	writes  []undatedWrite
	answers map[cluster.NodeID]timeAnswer
}

type undatedWrite struct {
	route   entry.Route
	encoded []byte
	mark    time.Duration // zero for a write that gives no TTL, and so waits only until the leader can date an entry
}

func (u *undatedWrites) from(origin cluster.NodeID) *undatedOrigin {
	if i := slices.IndexFunc(u.origins, func(o *undatedOrigin) bool { return o.id == origin }); i >= 0 {
		return u.origins[i]
	}
	u.origins = append(u.origins, &undatedOrigin{id: origin, answers: map[cluster.NodeID]timeAnswer{}})
	return u.origins[len(u.origins)-1]
}

// vouchOrAsk returns a time, in Unix milliseconds, by which a write that gives a TTL has arrived, for an attempt that leaves
// now. If no majority has told one, it asks them and returns guard.Unvouched. It returns zero for any other request.
func (o *Origin) vouchOrAsk(r *request) int64 {
	// If this is another group, and has been raised sooner, the leader asks for itself.
	if g := o.clockFor(r.group); g != nil && g.countsTTLs() || !r.GivesTTL() {
		return 0
	}
	arrivedBy := guard.Unvouched
	if g := o.replicas.find(r.group); g != nil {
		arrivedBy = g.Guard.Clock.Vouch(r.mark)
	}
	if arrivedBy == guard.Unvouched {
		o.timeQuestions.owe(r.group)
	}
	return arrivedBy
}

// awaitTime reports whether a write must wait for the time to be told, and if so keeps it.
// ArrivedBy is what vouchOrAsk returned at its origin, or zero if that is this node.
func (l *leaderState) awaitTime(route entry.Route, req *kv.Request, arrivedBy int64) bool {
	g, u := l.group, &l.undated
	own := route.Origin == g.core.config.Self
	switch {
	case g.countsTTLs():
		return l.awaitDate(route, req)
	case arrivedBy == 0:
		// The last release sends no time on a link that has yet to meet its peer.
		if !req.GivesTTL() {
			return l.awaitDate(route, req)
		}
	case g.Guard.Clock.Reach(arrivedBy):
		return false
	}
	from, w := u.from(route.Origin), undatedWrite{route: route, mark: g.core.node.Mark()}
	if r := g.core.Origin.byTicket[route.Ticket]; own && r != nil {
		w.mark = r.mark // so one that was held through an election has waited already
	}
	if l.dated(from, w) {
		return false
	}
	if arrivedBy != guard.Unvouched {
		g.Guard.Leadership.Poll() // nobody else is asking
	}
	u.keep(from, w, req)
	return true
}

// awaitDate keeps any write for the round trip after a step of the leader's wall clock, in which no entry can be
// dated. Its origin would take a refusal for a bad way, and try a longer one.
func (l *leaderState) awaitDate(route entry.Route, req *kv.Request) bool {
	if l.group.Guard.Clock.CanDate() {
		return false
	}
	l.undated.keep(l.undated.from(route.Origin), undatedWrite{route: route}, req)
	return true
}

func (u *undatedWrites) keep(from *undatedOrigin, w undatedWrite, req *kv.Request) {
	w.encoded = req.Append(nil)
	from.writes, u.count, u.bytes = append(from.writes, w), u.count+1, u.bytes+len(w.encoded)
}

// dated reports whether a majority has told the time since a write arrived. No later entry then begins a TTL before that.
func (l *leaderState) dated(from *undatedOrigin, w undatedWrite) bool {
	clock := &l.group.Guard.Clock
	if w.mark == 0 {
		return clock.CanDate()
	}
	return clock.ReachReadings(func(voter cluster.NodeID) (int64, bool) {
		answer, found := from.answers[voter]
		return answer.unixMilli, found && answer.covers(w.route.Ticket)
	}) || clock.Renew(w.mark)
}

// releaseUndated passes on the writes whose time has been told.
func (l *leaderState) releaseUndated() {
	u := &l.undated
	for _, from := range u.origins {
		for len(from.writes) > 0 && l.dated(from, from.writes[0]) {
			w := from.writes[0]
			from.writes[0], from.writes = undatedWrite{}, from.writes[1:]
			u.count, u.bytes = u.count-1, u.bytes-len(w.encoded)
			if request, err := kv.DecodeRequest(w.encoded); err == nil {
				l.paceOrWrite(w.route, &request)
			}
		}
	}
}
