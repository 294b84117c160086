package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/kv"
)

// digestTime is about how long a replica takes to digest its data.
const digestTime = 200 * time.Millisecond

// Digest is one replica's digest of its data, as it was given to the core.
type Digest struct {
	dispute.StateHash
	Node cluster.NodeID
	At   time.Duration
}

// Digests returns every digest that any replica of a group has finished, oldest first.
func (c *Cluster) Digests(g cluster.GroupID) []Digest { return c.records.of(g).digests }

// digest follows an entry that is a comparison. As on a real node, the result comes later, and
// not at all if the data is given up or another comparison begins first.
func (m *machine) digest(index uint64) {
	whole, _ := digest.Of(m.saved().store) // a store in memory has no errors
	hash := &dispute.StateHash{Index: index, Sum: whole.Sum}
	if !m.data.diverged {
		m.checkDigest(*hash)
	}
	audit := new(kv.Audit)
	_ = m.data.store.Scan(nil, nil, func(key, value []byte) bool { audit.Saw(key, value); return true })
	correction, _ := audit.Correction(m.data.store.Scan)
	m.digesting = hash
	store, installs := m.data.store, m.installsDone
	m.cluster.After(m.cluster.about(digestTime), func() {
		if !m.alive() || m.digesting != hash || m.Disk().DigestsStalled {
			return
		}
		m.digesting = nil
		m.post(func() {
			if r := m.cluster.records.of(m.group); m.data.store == store && m.installsQueued == installs {
				r.digests = append(r.digests, Digest{*hash, m.ID, m.cluster.now})
				m.core.Replicas.Digested(m.group, *hash)
				m.core.Replicas.Audited(m.group, index, correction)
			}
		})
	})
}

// checkDigest fails the run on a false alarm: two right replicas whose digests differ.
func (m *machine) checkDigest(hash dispute.StateHash) {
	r := m.cluster.records.of(m.group)
	if earlier, known := r.rightDigests[hash.Index]; known && earlier != hash.Sum {
		m.cluster.Failf("group %d: at entry %d, the digest of %s differs from that of another right replica", m.group, hash.Index, m.Name)
	}
	r.rightDigests[hash.Index] = hash.Sum
}

// Digesting implements core.World.
func (p *process) Digesting() bool {
	return slices.ContainsFunc(p.machines, func(m *machine) bool { return m.digesting != nil })
}

// LosePairs takes the pairs that hold some text out of a running node's replica, and leaves its counts as they were.
func (n *Node) LosePairs(g cluster.GroupID, text string) {
	m := n.process.machine(g)
	n.spoil(g, func(*kv.Machine) error {
		return m.data.store.Clone().Scan(nil, nil, func(key, value []byte) bool {
			if bytes.Contains(slices.Concat(key, value), []byte(text)) {
				m.data.store.Delete(key)
			}
			return true
		})
	})
}
