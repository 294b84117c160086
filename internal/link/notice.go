package link

import (
	"crypto/sha256"
	"io"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Notice says that one process of a node has died. It reveals the secret of which that process's ID
// is the hash. So only a holder of the secret can make one, anyone who has met the process can check it,
// and a recording says nothing of any other process. It needs no key and no session.
type Notice struct {
	Node   cluster.NodeID
	secret [16]byte
}

func newNotice(self cluster.NodeID, random io.Reader) Notice {
	n := Notice{Node: self}
	must(io.ReadFull(random, n.secret[:]))
	return n
}

// process returns the ID of the notice's process.
func (n Notice) process() processID {
	sum := sha256.Sum256(n.Packet())
	sum[0] |= 1 // zero means no process
	return processID(sum[:])
}

// Packet returns the notice as it travels.
func (n Notice) Packet() []byte {
	return append(appendNode([]byte{kindNotice}, n.Node), n.secret[:]...)
}

// ReadNotice reports whether a packet has the form of a notice. Only Mesh.Heed can tell whether it is genuine.
func ReadNotice(packet []byte) (n Notice, ok bool) {
	const secretAt = 3
	if len(packet) != secretAt+len(n.secret) || packet[0] != kindNotice {
		return n, false
	}
	return Notice{Node: nodeAt(packet[1:]), secret: [16]byte(packet[secretAt:])}, true
}

// OwnNotice is the notice of this process's death. It must stay secret until then.
func (m *Mesh) OwnNotice() Notice { return m.ownNotice }

// Heed reports whether a notice is of a peer's present process, and has not been heeded before. If so it ends
// that process's sessions, so that none of its late packets is delivered.
//
// A process that is alive after all shakes hands again, which a dead one cannot. Its link then goes on where
// it left off, and the same notice does nothing a second time.
func (m *Mesh) Heed(n Notice) bool {
	p := m.peers[n.Node]
	if p == nil || p.keys.reportedDead == p.keys.process || n.process() != p.keys.process {
		return false
	}
	p.keys.endSessions()
	p.keys.reportedDead, p.leftUnanswered = p.keys.process, true
	p.keys.call = nil // the process may have answered it before it died
	return true
}
