package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/wire"
)

// Message is what one replica of a group sends another. It has a Update, a Raft
// message, or else DurableAck.
type Message struct {
	Update *guard.StateUpdate
	Raft   *raftpb.Message
	// Campaign ties a vote to the request that it answers.
	Campaign uint64
	// Trust is the sender's at the moment when it made a vote or an acknowledgement.
	Trust guard.Trust
	// DurableAck says that the sender has synced the log of the leader of DurableAck.Term
	// up to DurableAck.Index.
	DurableAck Position
}

// The first number of a message's wire form is one of these, or else the type
// of its Raft message.
const (
	wireUpdate = 100 + iota
	wireDurableAck
)

// fields is the numbers of a Raft message.
type fields struct {
	kind                                         raftpb.MessageType
	reject                                       bool
	from, to, term, logTerm, index, commit, hint uint64
}

// raftMessage is room for one, since each of a raftpb.Message's fields is a pointer.
type raftMessage struct {
	message raftpb.Message
	fields
}

// set returns the message, which is good until the next call.
func (f *raftMessage) set(values fields) *raftpb.Message {
	m := &f.message
	f.fields, m.Entries = values, nil
	m.Type, m.From, m.To, m.Term, m.LogTerm, m.Index, m.Commit = &f.kind, &f.from, &f.to, &f.term, &f.logTerm, &f.index, &f.commit
	m.Reject, m.RejectHint = &f.reject, &f.hint
	return m
}

func newRaftMessage(values fields) *raftpb.Message { return new(raftMessage).set(values) }

func fieldsOf(m *raftpb.Message) fields {
	return fields{
		kind: m.GetType(), reject: m.GetReject(), from: m.GetFrom(), to: m.GetTo(),
		term: m.GetTerm(), logTerm: m.GetLogTerm(), index: m.GetIndex(), commit: m.GetCommit(), hint: m.GetRejectHint(),
	}
}

// keepAppend returns a copy of an append, which no later message overwrites.
func keepAppend(m *raftpb.Message) *raftpb.Message {
	kept := newRaftMessage(fieldsOf(m))
	kept.Entries = m.Entries
	return kept
}

// Size is about the length of the wire form.
func (m Message) Size() int {
	size := 64
	for _, e := range m.Raft.GetEntries() {
		size += len(e.Data) + 16
	}
	return size
}

// Append appends the message's wire form. Sender and receiver are left to the link.
func (m Message) Append(b []byte) []byte {
	b = m.AppendHead(b)
	for _, e := range m.Raft.GetEntries() {
		b = wire.AppendBytes(wire.Append(b, e.GetTerm(), uint64(e.GetType())), e.Data)
	}
	return b
}

// AppendHead appends all of the wire form that comes before the entries.
func (m Message) AppendHead(b []byte) []byte {
	switch {
	case m.Update != nil:
		return m.Update.Append(wire.Append(b, wireUpdate))
	case m.Raft == nil:
		return wire.Append(b, wireDurableAck, m.DurableAck.Term, m.DurableAck.Index)
	}
	raft := m.Raft
	return wire.Append(b, uint64(raft.GetType()), raft.GetTerm(), raft.GetLogTerm(), raft.GetIndex(), raft.GetCommit(),
		uint64(m.Trust)<<1|wire.Flags(raft.GetReject()), raft.GetRejectHint(), m.Campaign, uint64(len(raft.Entries)))
}

// ReadMessage reads what Append wrote. The result does not alias the reader's bytes.
func ReadMessage(r *wire.Reader) Message { return readMessage(r, nil) }

// ReadMessage takes no allocation for an append or an acknowledgement, beyond the entries. The message is good until the next call.
func (p *Pool) ReadMessage(r *wire.Reader) Message { return readMessage(r, &p.received) }

func readMessage(r *wire.Reader, room *raftMessage) Message {
	size := len(r.Peek())
	kind := r.UpTo(wireDurableAck)
	switch kind {
	case wireUpdate:
		return Message{Update: new(guard.ReadStateUpdate(r))}
	case wireDurableAck:
		return Message{DurableAck: Position{Term: r.Uint(), Index: r.Uint()}}
	}
	f := fields{kind: raftpb.MessageType(kind), term: r.Uint(), logTerm: r.Uint(), index: r.Uint(), commit: r.Uint()}
	trustAndReject := r.UpTo(uint64(guard.Proven)<<1 | 1)
	f.reject, f.hint = trustAndReject&1 == 1, r.Uint()
	if room == nil || f.kind != raftpb.MsgApp && f.kind != raftpb.MsgAppResp {
		room = new(raftMessage)
	}
	campaign, m := r.Uint(), room.set(f)
	for i := range r.Count() {
		if !r.More() {
			r.Fail() // the count was a lie
			break
		}
		if next := readEntry(r, f.index+uint64(i)+1, size); i == 0 {
			m.Entries = next
		} else {
			m.Entries = append(m.Entries, next...)
		}
	}
	return Message{Raft: m, Campaign: campaign, Trust: guard.Trust(trustAndReject >> 1)}
}

// readEntry returns a list of one. That takes a single allocation, beside the data.
func readEntry(r *wire.Reader, index uint64, messageBytes int) []*raftpb.Entry {
	f := &struct {
		entry       raftpb.Entry
		term, index uint64
		kind        raftpb.EntryType
		list        [1]*raftpb.Entry
	}{index: index, term: r.Uint(), kind: raftpb.EntryType(r.UpTo(uint64(raftpb.EntryConfChange)))}
	e := &f.entry
	e.Term, e.Index, e.Type, f.list[0] = &f.term, &f.index, &f.kind, e
	// The log outlives the message, and must not pin more than it counts. A message of many packets has a buffer of its own.
	const manyPackets = 4 << 10
	if e.Data = r.Bytes(); len(e.Data) < max(manyPackets, messageBytes-messageBytes/16) {
		e.Data = append([]byte(nil), e.Data...)
	}
	return f.list[:]
}

// put sets a field of a message, in the room that it has if it has any.
func put(field **uint64, value uint64) {
	if *field == nil {
		*field = new(uint64)
	}
	**field = value
}
