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
	hostWord, hostOrCountWord        = "host", "hostorcount" // see CountByHost

	attendanceTTLMilli = 3500
	// gatherMilli is how long a new leader takes to hear from everyone.
	gatherMilli  = 1300
	maxAttendees = 1 << 16
)

// Attendee is one connection of one process.
type Attendee struct {
	Node            cluster.NodeID
	Process, Number uint64
	Host            uint64 // its client's
}

const attendeeSize = 2 + 3*8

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

// ReplyCountedElsewhere answers CountByHost at a node that must count nobody, not even its own subscribers.
var ReplyCountedElsewhere = resp.AppendSimple(nil, "elsewhere")

// CountByHost is for a client that may ask one node or all those that are listed. If its host has only one attendee, that one's
// node counts everyone, which is right for both. Otherwise the node that countsUnlisted does as in CountOthers, and the rest add nothing.
func (a Attendee) CountByHost(topic Topic, listed []cluster.NodeID, countsUnlisted bool) Request {
	if countsUnlisted {
		return a.request(hostOrCountWord, topic, listed)
	}
	return a.request(hostWord, topic, listed)
}

func (a Attendee) request(word string, topic Topic, except []cluster.NodeID) Request {
	order := binary.BigEndian
	who := order.AppendUint64(order.AppendUint64(order.AppendUint16(nil, uint16(a.Node)), a.Process), a.Number)
	who = order.AppendUint64(who, a.Host)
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
	if now-a.sweptAt > attendanceTTLMilli/7 {
		a.sweptAt = now
		for topic := range a.byTopic {
			spent += a.drop(topic, func(_ Attendee, heard int64) bool { return now-heard > attendanceTTLMilli })
		}
	}
	order := binary.BigEndian
	topic, who := Topic(args[2]), Attendee{cluster.NodeID(order.Uint16(args[3])), order.Uint64(args[3][2:]), order.Uint64(args[3][10:]), order.Uint64(args[3][18:])}
	var others int64
	var elsewhere bool
	switch string(args[1]) {
	case presentWord:
		a.add(topic, who, now)
	case goneWord:
		spent += a.drop(topic, func(other Attendee, _ int64) bool { return other == who })
	default:
		listed := wire.NewReader(args[4]).Nodes()
		spent += len(a.byTopic[topic]) * (work.PriceElement + len(listed))
		if others, elsewhere = a.countFor(who, string(args[1]), topic, listed); elsewhere && now-a.since >= gatherMilli {
			return ReplyCountedElsewhere, spent
		}
	}
	if now-a.since < gatherMilli {
		others = ^others
	}
	return resp.AppendInt(nil, others), spent
}

func (a *attendance) countFor(who Attendee, word string, topic Topic, listed []cluster.NodeID) (others int64, elsewhere bool) {
	var unlisted int64
	var own []Attendee
	for other := range a.byTopic[topic] {
		if other.Host == who.Host {
			own = append(own, other)
		}
		if other.Process != who.Process {
			if others++; !slices.Contains(listed, other.Node) {
				unlisted++
			}
		}
	}
	switch alone := word != countWord && len(own) == 1; {
	case alone && own[0].Node == who.Node:
		return others, false
	case alone && slices.Contains(listed, own[0].Node):
		return 0, true
	case word == hostWord:
		return 0, false
	}
	return unlisted, false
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
