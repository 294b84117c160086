package kv

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// Some subscribers must be counted at every node. From the fifth level on, each of those tells its group's leader of
// itself once a second. That travels as a read, and is kept only in the leader's memory.
const (
	attendName = "attend" // then one of the words below, a topic, an Attendee and the nodes that a count leaves out

	presentWord, goneWord, countWord = "present", "gone", "count"

	attendanceLifeMilli = 3500
	// gatherMilli is how long a new leader takes to hear from everyone.
	gatherMilli  = 1300
	maxAttendees = 1 << 16
)

// Attendee is one connection of one process.
type Attendee struct {
	Node            cluster.NodeID
	Process, Number uint64
}

const attendeeSize = 2 + 8 + 8

// Attend returns the request that says whether the Attendee subscribes to a topic.
func (a Attendee) Attend(topic Topic, present bool) Request {
	if present {
		return a.request(presentWord, topic, nil)
	}
	return a.request(goneWord, topic, nil)
}

// CountOthers returns the request that counts a topic's attendees at other processes, except those of some nodes.
// A leader that may have yet to hear from some gives the count's complement, which is negative.
func (a Attendee) CountOthers(topic Topic, except []cluster.NodeID) Request {
	return a.request(countWord, topic, except)
}

func (a Attendee) request(word string, topic Topic, except []cluster.NodeID) Request {
	order := binary.BigEndian
	who := order.AppendUint64(order.AppendUint64(order.AppendUint16(nil, uint16(a.Node)), a.Process), a.Number)
	body := appendItem(appendItem(appendItem(appendItem(nil, attendName), word), string(topic)), who)
	body = appendItem(body, wire.AppendNodes(nil, except))
	return Request{Slot: topic.Slot(), Scope: NamedKeys, Keys: []uint32{topic.hash()}, Body: body}
}

// attendance is a leader's list of those. Its times are Unix milliseconds.
type attendance struct {
	term           uint64
	since, sweptAt int64
	byTopic        map[Topic]map[Attendee]int64 // when each was last heard from
	count          int
}

func (a *attendance) serve(req *Request, term uint64, now int64) (reply []byte, spent int) {
	args, _ := splitItems(nil, req.Body)
	if len(args) != 5 || len(args[3]) != attendeeSize {
		return errorReply(errMalformed), 0
	}
	if a.byTopic == nil || a.term != term {
		*a = attendance{term: term, since: now, byTopic: map[Topic]map[Attendee]int64{}}
	}
	if now-a.sweptAt > attendanceLifeMilli/7 {
		a.sweptAt = now
		for topic := range a.byTopic {
			spent += a.drop(topic, func(_ Attendee, heard int64) bool { return now-heard > attendanceLifeMilli })
		}
	}
	order := binary.BigEndian
	topic, who := Topic(args[2]), Attendee{cluster.NodeID(order.Uint16(args[3])), order.Uint64(args[3][2:]), order.Uint64(args[3][10:])}
	var others int64
	switch string(args[1]) {
	case presentWord:
		a.add(topic, who, now)
	case goneWord:
		spent += a.drop(topic, func(other Attendee, _ int64) bool { return other == who })
	default:
		except := wire.NewReader(args[4]).Nodes()
		for other := range a.byTopic[topic] {
			if spent += work.PriceElement + len(except); other.Process != who.Process && !slices.Contains(except, other.Node) {
				others++
			}
		}
	}
	if now-a.since < gatherMilli {
		others = ^others
	}
	return resp.AppendInt(nil, others), spent
}

func (a *attendance) add(topic Topic, who Attendee, now int64) {
	if _, known := a.byTopic[topic][who]; !known {
		if a.count == maxAttendees {
			return
		}
		if a.count++; a.byTopic[topic] == nil {
			a.byTopic[topic] = map[Attendee]int64{}
		}
	}
	a.byTopic[topic][who] = now
}

func (a *attendance) drop(topic Topic, chosen func(Attendee, int64) bool) (spent int) {
	list := a.byTopic[topic]
	before := len(list)
	if maps.DeleteFunc(list, chosen); len(list) == 0 {
		delete(a.byTopic, topic)
	}
	a.count -= before - len(list)
	return before * work.PriceElement
}

func (r *Request) isAttendance() bool {
	name, _ := cutItem(r.Body)
	return string(name) == attendName
}
