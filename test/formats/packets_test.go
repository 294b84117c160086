package formats

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// constant is randomness that does not depend on how much of it has been used.
type constant byte

func (c constant) Read(b []byte) (int, error) {
	return copy(b, bytes.Repeat([]byte{byte(c)}, len(b))), nil
}

// end is one end of a link. It notes what is delivered to it.
type end struct {
	*link.Mesh
	delivered []string
}

func (*end) Met(time.Duration, cluster.NodeID) {}

func (e *end) Deliver(_ time.Duration, _ cluster.NodeID, class link.Class, message []byte) {
	e.delivered = append(e.delivered, fmt.Sprint(class, " ", string(message)))
}

func (r recording) newEnd(self cluster.NodeID) *end {
	e := &end{}
	e.Mesh = link.New(link.Config{
		Self: self, Key: link.Key{1}, Cluster: cluster.Identity{1}, Name: func(id cluster.NodeID) string { return fmt.Sprint("n", id) },
		Levels: level.Range{Oldest: r.level, Newest: r.level}, Beat: 30 * time.Millisecond, Rand: constant(self),
	}, e, time.Second)
	return e
}

var messages = map[link.Class]string{
	link.Beat: "heartbeat", link.Control: "control", link.Data: strings.Repeat("in many packets ", 300), link.Bulk: "bulk",
}

// converse has node 1 call node 2, and send it the messages. It returns what node 2 received, and when.
func (r recording) converse() (lines []byte) {
	caller, callee := r.newEnd(1), r.newEnd(2)
	caller.SetNeighbours(time.Second, map[cluster.NodeID][]cluster.NodeID{2: nil})
	for now := time.Second; now < 1100*time.Millisecond; now += time.Millisecond {
		for class := link.Beat; class <= link.Bulk && now == 1020*time.Millisecond; class++ {
			caller.Send(now, 2, class, []byte(messages[class]))
		}
		caller.Flush(now, func(_ cluster.NodeID, packet []byte) {
			lines = fmt.Appendf(lines, "%v %x\n", now, packet)
			callee.Receive(now, bytes.Clone(packet))
		})
		callee.Flush(now, func(_ cluster.NodeID, packet []byte) { caller.Receive(now, bytes.Clone(packet)) })
	}
	return lines
}

// Only the reading of packets is fixed, so that how and when they are sent may change freely.
func TestPacketsAreStillRead(t *testing.T) {
	atEachLinkLevel(t, func(r recording) {
		callee := r.newEnd(2)
		for _, line := range linesOf(r.read("packets.txt", r.converse)) {
			when, text, _ := strings.Cut(line, " ")
			now, err := time.ParseDuration(when)
			must(r.T, err)
			packet, err := hex.DecodeString(text)
			must(r.T, err)
			callee.Receive(now, packet)
			callee.Flush(now, func(cluster.NodeID, []byte) {})
		}
		for class, message := range messages {
			if !slices.Contains(callee.delivered, fmt.Sprint(class, " ", message)) {
				r.Errorf("%s: the message of class %d was not delivered", r.advice(), class)
			}
		}
	})
}

func TestMessagesHaveTheSameBytes(t *testing.T) {
	heartbeat := guard.Heartbeat{
		Stamp: time.Hour, Echo: time.Minute, Held: time.Millisecond, Ask: time.Second, Farthest: 2 * time.Millisecond, Epoch: 3,
		Granted: 59 * time.Second, Length: 400 * time.Millisecond, Wall: birth * 1000, Synced: 4, Witnessed: 5, DiskOK: true, Lossy: true,
	}
	update := guard.StateUpdate{Version: 1, Ack: 2, Settled: true, Proof: guard.Proof{Serial: 3, Index: 4}, MemberState: guard.MemberState{
		Term: 5, Last: guard.Position{Term: 6, Index: 7}, Committed: guard.Position{Term: 8, Index: 9}, Trust: guard.Sealed, Serial: 10,
		Follows: guard.Support{Leader: 11, Term: 12, Epoch: 13}, Resigned: guard.Resignation{Term: 14, Transferee: 15}, CanVote: true, DataLost: true,
	}}
	raft := func(kind raftpb.MessageType, entries ...*raftpb.Entry) []byte {
		return replica.Message{Campaign: 1, Trust: guard.Proven, Raft: &raftpb.Message{
			Type: kind.Enum(), Term: new(uint64(2)), LogTerm: new(uint64(3)), Index: new(uint64(4)), Commit: new(uint64(5)),
			Reject: new(kind == raftpb.MsgAppResp), RejectHint: new(uint64(6)), Entries: entries,
		}}.Append(nil)
	}
	atEachLinkLevel(t, func(r recording) {
		r.expect("messages.txt", append([]string{
			fmt.Sprintf("heartbeat %x", heartbeat.Append(nil)),
			fmt.Sprintf("members %x", wire.AppendMembers(nil, members)),
			fmt.Sprintf("update %x", replica.Message{Update: &update}.Append(nil)),
			fmt.Sprintf("durable-ack %x", replica.Message{DurableAck: replica.Position{Term: 1, Index: 2}}.Append(nil)),
			fmt.Sprintf("append %x", raft(raftpb.MsgApp, r.log()[0])),
			fmt.Sprintf("rejection %x", raft(raftpb.MsgAppResp)),
			fmt.Sprintf("vote %x", raft(raftpb.MsgVote)),
		}, slices.Concat(messagesWithHolders(update), heartbeatsWithSteadyTime(heartbeat), r.messagesAboutDollar())...))
	})
}

func messagesWithHolders(update guard.StateUpdate) []string {
	update.Process, update.Named = holders[0].Process, true
	born := members
	born.Birth = groupBirth
	return []string{
		fmt.Sprintf("members-with-birth %x", wire.AppendMembers(nil, born)),
		fmt.Sprintf("update-with-process %x", replica.Message{Update: &update}.Append(nil)),
		fmt.Sprintf("holders-entry %x", entry.NewHolders(holders)),
	}
}

func heartbeatsWithSteadyTime(heartbeat guard.Heartbeat) []string {
	heartbeat.Steady = true
	jumped := heartbeat
	jumped.Jump = -time.Hour
	return []string{fmt.Sprintf("heartbeat-steady %x", heartbeat.Append(nil)), fmt.Sprintf("heartbeat-jumped %x", jumped.Append(nil))}
}

func (r recording) messagesAboutDollar() []string {
	if r.level < level.Fifth {
		return nil
	}
	const command = "XREAD BLOCK 1 STREAMS x $"
	last, args, read := guard.Position{Term: 3, Index: 4}, bytes.Fields([]byte(command)), r.prepare(command)
	blocking, _ := kv.PrepareBlocking(kv.Lookup(args[0]), args, &read)
	return []string{
		fmt.Sprintf("ask-last %x", core.QuestionAboutLast(1, 2)),
		fmt.Sprintf("last %x", core.AnswerAboutLast(1, 2, last)),
		fmt.Sprintf("bounded-look %x", blocking.Look.WithBound(kv.Bound{Group: 1, MembersIndex: 2, End: kv.Place(last)}).Body),
	}
}
