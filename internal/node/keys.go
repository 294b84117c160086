package node

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/link"
)

// KeyStatus gives the fingerprints of the cluster keys in force, which reveal nothing of them.
type KeyStatus struct {
	Current  string `json:"current"`
	Next     string `json:"next,omitempty"`
	Previous string `json:"previous,omitempty"`
	// PeersOnPrevious names the peers whose links have yet to change to the current key.
	PeersOnPrevious []string `json:"peers_on_previous,omitempty"`
}

// DescribeKeys returns the status of a node that has the given keys, and has finished changing to them.
func DescribeKeys(keys link.Keys) KeyStatus {
	return KeyStatus{Current: keys.Current.Fingerprint(), Next: keys.Next.Fingerprint(), Previous: keys.Previous.Fingerprint()}
}

// String lists the fingerprints, as in "current 1a2b3c4d, next 5e6f7a8b".
func (s KeyStatus) String() string {
	text := "current " + s.Current
	if s.Next != "" {
		text += ", next " + s.Next
	}
	if s.Previous != "" {
		text += ", previous " + s.Previous
	}
	return text
}

// SetKeys replaces the cluster keys, and returns once the links use them. It refuses a key that was ever removed.
func (n *Node) SetKeys(keys link.Keys) error {
	if err := n.store.CheckKeys(acceptedDigests(keys)); err != nil {
		return err
	}
	defer n.noteRetiredKeys() // afterwards, so that a stalled disk keeps no key in force
	return n.ask(func() error {
		n.core.SetKeys(keys)
		n.keys.Store(&keys)
		return nil
	})
}

// keyStatus runs on the loop.
func (n *Node) keyStatus() KeyStatus {
	status := DescribeKeys(*n.keys.Load())
	for _, id := range n.core.PeersOnPreviousKey() {
		peer, _ := n.Topology().Node(id)
		status.PeersOnPrevious = append(status.PeersOnPrevious, peer.Name)
	}
	return status
}

// lastingKey returns the key by which the data directory is to know its cluster. Until the round that removes
// it, that is the old key, which every later file has or names. The new one is in none if the change is given up.
func lastingKey(keys link.Keys) link.Key { return cmp.Or(keys.Previous, keys.Current) }

// recordKey notes the lasting key in the data directory, if it is not the one last noted.
// A failure costs nothing unless the key file later loses its line for the old key.
func (n *Node) recordKey(last link.Key) link.Key {
	lasting := lastingKey(*n.keys.Load())
	if lasting != last {
		if err := n.store.RecordKeyDigest(lasting.Digest()); err != nil {
			n.options.Logger.Warn("cannot note the new cluster key in the data directory; the next start will", "error", err)
		}
	}
	return lasting
}

func acceptedDigests(keys link.Keys) (digests [][16]byte) {
	for _, key := range keys.Accepted() {
		digests = append(digests, key.Digest())
	}
	return digests
}

// recordRetiredKeys keeps the removed keys in the data directory, so that no start with an older key file accepts one.
// It leaves out any that the file both retires and accepts, or the node would refuse the file that it runs with.
func (n *Node) recordRetiredKeys() error {
	keys := *n.keys.Load()
	var retired [][16]byte
	for _, digest := range keys.Retired {
		if !slices.Contains(acceptedDigests(keys), [16]byte(digest)) {
			retired = append(retired, digest)
		}
	}
	return n.store.RecordRetiredKeys(retired)
}

// noteRetiredKeys does not fail, since a full disk must stop neither a start nor the removal of a key.
func (n *Node) noteRetiredKeys() {
	if err := n.recordRetiredKeys(); err != nil {
		n.options.Logger.Warn("cannot note the removed cluster keys in the data directory; trying again until it can", "error", err)
	}
}
