package replicatest

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	meshlink "github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/replica"
)

// kinds are the kinds of message. "prevote" and "vote" ask, and "prevoted" and
// "voted" answer.
var kinds = []string{"beat", "note", "append", "ack", "holds", "prevote", "prevoted", "vote", "voted", "snapshot"}

var raftKinds = map[raftpb.MessageType]string{
	raftpb.MsgApp: "append", raftpb.MsgAppResp: "ack",
	raftpb.MsgPreVote: "prevote", raftpb.MsgPreVoteResp: "prevoted",
	raftpb.MsgVote: "vote", raftpb.MsgVoteResp: "voted",
}

func kindOf(m replica.Message) string {
	switch {
	case m.Update != nil:
		return "note"
	case m.Raft == nil:
		return "holds"
	}
	return raftKinds[m.Raft.GetType()]
}

type fate int

const (
	passed fate = iota
	dropped
	held
)

// link is one direction between two nodes.
type link struct {
	fates   map[string]fate // by kind
	delay   time.Duration
	queue   time.Duration // that it claims a message would wait for
	carries int           // bytes of other groups' appends that it claims to deliver in each millisecond
	carried int           // their sum
	flying  []packet
	holding []packet
	sent    map[string]int // by kind
}

// packet names the incarnations that it is from and for, as a real link's sessions do.
type packet struct {
	due                            time.Duration
	fromIncarnation, toIncarnation int
	deliver                        func(to *process)
	flow                           *meshlink.Flow // nil unless it is an append
	bytes                          int            // that it holds in the flow
}

// leave takes a packet out of its flow.
func (p packet) leave(givenUp bool) {
	if p.flow != nil {
		p.flow.Held, p.flow.Lost = p.flow.Held-p.bytes, p.flow.Lost || givenUp
	}
}

// giveUpOldest loses the first packet that is held, and tells its sender.
func (l *link) giveUpOldest() {
	l.holding[0].leave(true)
	l.holding = l.holding[1:]
}

// holdsWantedAppend reports whether an append is held that its sender has not cancelled. One that is
// cancelled is delivered all the same on release, since a real link may already have sent it.
func (l *link) holdsWantedAppend() bool {
	return slices.ContainsFunc(l.holding, func(p packet) bool { return p.flow != nil && !p.flow.Cancelled })
}

// send reports whether the message was not dropped.
func (p *process) send(to cluster.NodeID, kind string, deliver func(to *process)) bool {
	return p.sendPacket(to, kind, packet{deliver: deliver})
}

func (p *process) sendPacket(to cluster.NodeID, kind string, packet packet) bool {
	s, l := p.node.stage, &p.node.links[to-1]
	packet.due, packet.fromIncarnation, packet.toIncarnation = s.now+l.delay, p.incarnation, p.met[to]
	l.sent[kind]++
	switch l.fates[kind] {
	case passed:
		l.flying = append(l.flying, packet)
	case held:
		l.holding = append(l.holding, packet)
	}
	return l.fates[kind] != dropped
}

// receive keeps package link's word: a new incarnation is announced before its first
// message, and nothing from or for an earlier one is delivered.
func (p *process) receive(from *node) {
	l := &from.links[p.node.id-1]
	l.carried += l.carries
	l.flying = slices.DeleteFunc(l.flying, func(packet packet) bool {
		if packet.due > from.stage.now {
			return false
		}
		packet.leave(false)
		if packet.fromIncarnation > p.met[from.id] {
			p.met[from.id], p.guard.CensusComplete = packet.fromIncarnation, false
			if peer := p.guard.Peer(from.id); peer != nil {
				peer.Restarted()
				p.replica.Restarted(from.id)
			}
		}
		if packet.fromIncarnation == p.met[from.id] && packet.toIncarnation == p.incarnation {
			packet.deliver(p)
		}
		return true
	})
}
