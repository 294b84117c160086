package link

import (
	"slices"
)

// A machine whose disk and key file are restored together holds nothing that shows a key to be removed.
// So a handshake ends with the digest of the key that its sender retired last, if there is one.
// No earlier key need be named: keys follow one another, and the two ends share one that is not retired.

// lastRetired returns that digest, or zero.
func (m *Mesh) lastRetired() KeyDigest {
	if retired := m.givenKeys.Retired; len(retired) > 0 {
		return retired[len(retired)-1]
	}
	return KeyDigest{}
}

// retirement is a peer's word that a key was removed, and the key under which the peer said so.
type retirement struct {
	retired KeyDigest
	under   Key
}

// heedRetired drops the key that a session's far end has retired. Only a later key can retire an earlier one, or
// whoever has a leaked key could use it to remove the new one. A key that is dropped retires no other, so one always remains.
func (m *Mesh) heedRetired(s *session) {
	if s.retired == (KeyDigest{}) {
		return
	}
	oldestFirst := []Key{m.givenKeys.Previous, m.givenKeys.Current, m.givenKeys.Next}
	earlier := oldestFirst[:max(0, slices.Index(oldestFirst, s.key.key))]
	if slices.ContainsFunc(earlier, func(key Key) bool { return key.Digest() == s.retired && !m.isRetiredByPeer(key) }) {
		m.retiredByPeers = append(m.retiredByPeers, retirement{s.retired, s.key.key})
		m.SetKeys(m.givenKeys)
	}
}

func (m *Mesh) isRetiredByPeer(key Key) bool {
	return slices.ContainsFunc(m.retiredByPeers, func(r retirement) bool { return r.retired == key.Digest() })
}

// forgetStaleRetirements forgets what was said under a key that the operator has taken away. A change may be
// given up because the new key has leaked, and whoever has that key must not keep the node from the old one.
func (m *Mesh) forgetStaleRetirements() {
	m.retiredByPeers = slices.DeleteFunc(m.retiredByPeers, func(r retirement) bool { return !slices.Contains(m.givenKeys.Accepted(), r.under) })
}
