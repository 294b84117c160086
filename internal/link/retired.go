package link

import (
	"slices"

	"github.com/tarrow/holdfast/internal/level"
)

// A machine whose disk and key file are restored together holds nothing that shows a key to be removed.
// So from level 3, a handshake ends with the digest of the key that its sender retired last, if there is one.
// No earlier key need be named: keys follow one another, and the two ends share one that is not retired.

// appendRetired ends the payload of a hello or a welcome.
func (m *Mesh) appendRetired(payload []byte, l level.Level) []byte {
	if retired := m.givenKeys.Retired; l >= level.Third && len(retired) > 0 {
		return append(payload, retired[len(retired)-1][:]...)
	}
	return payload
}

// heedRetired drops the key that a session's far end has retired, for as long as this process runs.
// Only a later key can retire an earlier one, or whoever has a leaked key could use it to remove the new one.
func (m *Mesh) heedRetired(s *session) {
	if s.retired == (KeyDigest{}) || slices.Contains(m.retiredByPeers, s.retired) {
		return
	}
	oldestFirst := []Key{m.givenKeys.Previous, m.givenKeys.Current, m.givenKeys.Next}
	earlier := oldestFirst[:max(0, slices.Index(oldestFirst, s.key.key))]
	if slices.ContainsFunc(earlier, func(key Key) bool { return key.Digest() == s.retired }) {
		m.retiredByPeers = append(m.retiredByPeers, s.retired)
		m.SetKeys(m.givenKeys)
	}
}

// notRetiredByPeers returns those of the accepted keys that no peer has retired, in the same order.
func (m *Mesh) notRetiredByPeers(keys Keys) []Key {
	return slices.DeleteFunc(keys.Accepted(), func(key Key) bool { return slices.Contains(m.retiredByPeers, key.Digest()) })
}
