package core

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/replica"
)

// encodedAppends holds the wire forms of the appends that a group has just sent. A leader's
// followers mostly get the same ones, and the links never change a message, so they can share the bytes.
type encodedAppends struct {
	sent []encodedAppend
	next int // each follower gets its appends in the same order, so the search begins after the last that was found
}

type encodedAppend struct {
	last *raftpb.Entry
	wire []byte
}

// encode returns an append in its envelope.
func (a *encodedAppends) encode(envelope []byte, m replica.Message) []byte {
	var last *raftpb.Entry
	if entries := m.Raft.GetEntries(); len(entries) > 0 {
		last = entries[len(entries)-1]
	}
	for i := range a.sent {
		// The head gives the count of entries, and the last of them fixes all those before it.
		if at := (a.next + i) % len(a.sent); a.sent[at].last == last && bytes.HasPrefix(a.sent[at].wire, m.AppendHead(envelope)) {
			a.next = at + 1
			return a.sent[at].wire
		}
	}
	encoded := m.Append(append(make([]byte, 0, m.Size()), envelope...))
	a.sent = append(a.sent, encodedAppend{last, encoded})
	return encoded
}

func (a *encodedAppends) forget() { a.sent, a.next = slices.Delete(a.sent, 0, len(a.sent)), 0 }
