package core

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/replica"
)

// encodedAppends holds the wire forms of the appends that a group has just sent, each under its last entry. A leader's
// followers mostly get the same ones, and the links never change a message, so they can share the bytes.
type encodedAppends map[*raftpb.Entry][]byte

// encode returns an append in its envelope.
func (a *encodedAppends) encode(envelope []byte, m replica.Message) []byte {
	var last *raftpb.Entry
	if entries := m.Raft.GetEntries(); len(entries) > 0 {
		last = entries[len(entries)-1]
	}
	// The head gives the count of entries, and the last of them fixes all those before it.
	if encoded := (*a)[last]; bytes.HasPrefix(encoded, m.AppendHead(envelope)) {
		return encoded
	}
	if *a == nil {
		*a = encodedAppends{}
	}
	encoded := m.Append(append(make([]byte, 0, m.Size()), envelope...))
	(*a)[last] = encoded
	return encoded
}
