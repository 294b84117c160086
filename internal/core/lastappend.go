package core

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/replica"
)

// lastAppend remembers the wire form of a group's last append. A leader's followers mostly get
// the same one, and the links never change a message, so they can share its bytes.
type lastAppend struct {
	encoded []byte
	// end is its last entry. The head gives the count, and an entry fixes all those before it.
	end *raftpb.Entry
}

// encode returns an append in its envelope.
func (a *lastAppend) encode(envelope []byte, m replica.Message) []byte {
	var end *raftpb.Entry
	if entries := m.Raft.GetEntries(); len(entries) > 0 {
		end = entries[len(entries)-1]
	}
	if end != a.end || !bytes.HasPrefix(a.encoded, m.AppendHead(envelope)) {
		a.encoded, a.end = m.Append(append(make([]byte, 0, m.Size()), envelope...)), end
	}
	return a.encoded
}
