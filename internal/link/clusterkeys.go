package link

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The cluster key changes in three rounds. Each must reach every node before the next begins.
//
//  1. Add. The new key is Next. Nodes accept and relay handshakes under it, but begin none.
//  2. Use. It is Current, and the old key is Previous. Nodes replace the sessions made under
//     the old key, and keep using them until they have.
//  3. Remove. The old key is gone, and so is every session made under it.
//
// Two nodes that are one round apart accept each other's hellos, and only the one that is
// ahead asks for a new session. A new session with the same process disturbs nothing above it.

// clusterKey is a key that this node accepts, and what is derived from it.
type clusterKey struct {
	key       Key
	preshared []byte // for Noise
	mac       hash.Hash
	previous  bool // sessions under it are to be replaced
	sum       [sha256.Size]byte
}

func newClusterKey(config Config, key Key) *clusterKey {
	derive := func(purpose string) []byte {
		return must(hkdf.Key(sha256.New, key[:], config.Cluster[:], "holdfast link "+purpose, len(key)))
	}
	return &clusterKey{key: key, preshared: derive("noise"), mac: hmac.New(sha256.New, derive("mac"))}
}

// macOf returns a message's MAC, which is valid until the next call.
func (k *clusterKey) macOf(message []byte) []byte {
	k.mac.Reset()
	k.mac.Write(message)
	return k.mac.Sum(k.sum[:0])[:macSize]
}

// clusterKeys is every key that this node accepts. The first is the current one.
type clusterKeys []*clusterKey

func (keys clusterKeys) current() *clusterKey { return keys[0] }

// thatMade returns the key under which a MAC is right, if there is one.
func (keys clusterKeys) thatMade(mac, message []byte) *clusterKey {
	for _, k := range keys {
		if hmac.Equal(mac, k.macOf(message)) {
			return k
		}
	}
	return nil
}

// SetKeys replaces the cluster keys. Once it returns, nothing is accepted or sent
// under a key that is not among them. It leaves out any that a peer has retired under one of the others.
func (m *Mesh) SetKeys(keys Keys) {
	old := m.keys
	m.keys, m.givenKeys = nil, keys
	m.forgetStaleRetirements()
	for _, key := range slices.DeleteFunc(keys.Accepted(), m.isRetiredByPeer) {
		// Sessions point to their key, so one that stays must keep its address.
		k := newClusterKey(m.config, key)
		if i := slices.IndexFunc(old, func(o *clusterKey) bool { return o.key == key }); i >= 0 {
			k = old[i]
		}
		k.previous = key == keys.Previous
		m.keys = append(m.keys, k)
	}
	for _, id := range slices.Sorted(maps.Keys(m.peers)) {
		m.peers[id].keys.keepOnly(m.keys)
		m.peers[id].rouse()
	}
}

// PeersOnPreviousKey returns the neighbours in contact whose sessions have yet to be
// replaced. Removing the previous key would interrupt those links for a handshake.
func (m *Mesh) PeersOnPreviousKey(now time.Duration) (ids []cluster.NodeID) {
	for _, p := range m.neighbours {
		if s := p.keys.current(); s != nil && s.key.previous && p.silence(now) < giveUpAfter {
			ids = append(ids, p.id)
		}
	}
	return ids
}
