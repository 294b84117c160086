package session

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// maxGroupsAsked bounds the calls that one command has in flight.
const maxGroupsAsked = 256

var replyFlushMetMove = errorf("UNKNOWN slots changed groups during the flush, so some may not have been flushed; send FLUSHALL again")

// tally is a task that sends DBSIZE or FLUSHALL once to each group that has slots. The node's table may be
// old, so it also asks the groups that the replies point to. It succeeds only if they have covered each slot exactly once.
type tally struct {
	session *Session
	request *request
	data    kv.Request

	slots   *cluster.SlotTable
	asked   map[cluster.GroupID]bool
	pending int

	replies [][]byte // that are not errors
	errors  [][]byte
	covered []cluster.SlotRange
}

func (s *Session) beginTally(r *request, data kv.Request, moved []cluster.SlotRange) {
	t := &tally{session: s, request: r, data: data, slots: s.host.Cluster().Slots.With(moved), asked: map[cluster.GroupID]bool{}}
	t.askMore()
}

func (t *tally) askMore() {
	s, r := t.session, t.request
	t.slots = t.slots.With(s.host.Cluster().Slots.Moved())
	for _, part := range t.slots.Ranges() {
		if t.asked[part.Group] || t.pending == maxGroupsAsked {
			continue
		}
		if s.now-r.arrived > StartWithin {
			t.errors = append(t.errors, replyNotStarted)
			break
		}
		own := t.data
		own.Body, t.asked[part.Group], t.pending = bytes.Clone(own.Body), true, t.pending+1
		s.ask(r, &part.Group, own, func(reply []byte) { t.take(part.Group, reply) })
	}
	if t.pending == 0 {
		t.end()
	}
}

func (t *tally) take(g cluster.GroupID, covered []byte) {
	reply, claims, hasRecord := kv.ReadCovered(covered)
	switch {
	case bytes.Equal(reply, core.ReplyGroupGone): // the node knows by now where its slots went
	case resp.ErrorWord(reply) != nil:
		t.errors = append(t.errors, reply)
	case hasRecord:
		t.replies, t.slots = append(t.replies, reply), t.slots.With(claims)
		t.covered = append(t.covered, slices.DeleteFunc(claims, func(c cluster.SlotRange) bool { return c.Group != g })...)
	default:
		t.replies, t.covered = append(t.replies, reply), append(t.covered, cluster.FirstRange(g, t.session.host.Cluster().Groups))
	}
	if t.pending--; t.pending == 0 {
		t.askMore()
	}
}

func (t *tally) coversEachSlotOnce() bool {
	slices.SortFunc(t.covered, func(a, b cluster.SlotRange) int { return cmp.Compare(a.First, b.First) })
	next := 0
	for _, part := range t.covered {
		if part.First != next {
			return false
		}
		next = part.Last + 1
	}
	return next == cluster.Slots
}

func (t *tally) end() {
	switch s, r := t.session, t.request; {
	case t.data.Write:
		s.finishTask(r, t.outcomeOfFlush())
	case t.coversEachSlotOnce():
		s.finishTask(r, sumCounts(t.replies))
	case len(t.errors) > 0:
		s.finishTask(r, t.errors[0])
	default:
		s.beginTally(r, t.data, t.slots.Moved())
	}
}

func sumCounts(replies [][]byte) []byte {
	var sum int64
	for _, reply := range replies {
		count, err := strconv.ParseInt(string(bytes.Trim(reply, ":\r\n")), 10, 64)
		if err != nil {
			return reply
		}
		sum += count
	}
	return resp.AppendInt(nil, sum)
}

// outcomeOfFlush passes a refusal on only if it holds for every group. It never flushes a
// group again, since that would delete what was written after its slots were seen to be empty.
func (t *tally) outcomeOfFlush() []byte {
	inDoubt := slices.ContainsFunc(t.errors, func(reply []byte) bool { return string(resp.ErrorWord(reply)) == "UNKNOWN" })
	switch {
	case !inDoubt && t.coversEachSlotOnce():
		return t.replies[0]
	case len(t.errors) == 0:
		return replyFlushMetMove
	case !inDoubt && len(t.replies) == 0:
		return t.errors[0]
	}
	return errorf("UNKNOWN only %d groups are known to have been flushed; send FLUSHALL again", len(t.replies))
}
