package replicatest

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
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
	flying  []packet
	holding []packet
	sent    map[string]int // by kind
}

// packet names the lives that it is from and for, as a real link's sessions do.
type packet struct {
	due              time.Duration
	fromLife, toLife int
	deliver          func(to *process)
	settle           func() // is called once it has left the link, whether or not it is delivered
}

// send reports whether the message was not dropped.
func (p *process) send(to cluster.NodeID, kind string, deliver func(to *process)) bool {
	return p.sendThen(to, kind, deliver, func() {})
}

func (p *process) sendThen(to cluster.NodeID, kind string, deliver func(to *process), settle func()) bool {
	s, l := p.node.stage, &p.node.links[to-1]
	packet := packet{due: s.now + l.delay, fromLife: p.life, toLife: p.met[to], deliver: deliver, settle: settle}
	l.sent[kind]++
	switch l.fates[kind] {
	case passed:
		l.flying = append(l.flying, packet)
	case held:
		l.holding = append(l.holding, packet)
	}
	return l.fates[kind] != dropped
}

// receive keeps package link's word: a new life is announced before its first
// message, and nothing from or for an earlier one is delivered.
func (p *process) receive(from *node) {
	l := &from.links[p.node.id-1]
	l.flying = slices.DeleteFunc(l.flying, func(packet packet) bool {
		if packet.due > from.stage.now {
			return false
		}
		packet.settle()
		if packet.fromLife > p.met[from.id] {
			p.met[from.id] = packet.fromLife
			if peer := p.guard.Peer(from.id); peer != nil {
				peer.Restarted()
				p.replica.Restarted(from.id)
			}
		}
		if packet.fromLife == p.met[from.id] && packet.toLife == p.life {
			packet.deliver(p)
		}
		return true
	})
}
