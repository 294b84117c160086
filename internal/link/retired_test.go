package link

import (
	"testing"
	"time"
)

// Node 2 is restored with an older key file, and node 3 is whoever has the removed key.
func TestANodeLearnsFromAPeerThatAKeyWasRemoved(t *testing.T) {
	for name, older := range map[string]Keys{"add": keyAdded, "use": keyUsed} {
		n := newNetwork(1, 3, true)
		n.nodes[3].dead = true
		n.boot(1, newKey).setKeys(keyRemoved)
		restored := n.boot(2, older.Current)
		restored.setKeys(older)
		n.run(time.Second)
		restored.setKeys(older) // as when the file is read again
		n.boot(3, oldKey)
		n.run(time.Second)
		if len(restored.met) != 1 || n.now-restored.lastBeat[1] > 2*testBeat {
			t.Errorf("with the file of the round %q, the node met %v, and last heard its peer %v ago", name, restored.met, n.now-restored.lastBeat[1])
		}
	}
}

func TestALeakedKeyCannotRetireTheNewOne(t *testing.T) {
	for name, keys := range map[string]Keys{"add": keyAdded, "use": keyUsed} {
		n := newNetwork(1, 2, true)
		victim := n.boot(1, keys.Current)
		victim.setKeys(keys)
		n.boot(2, oldKey).setKeys(Keys{Current: oldKey, Retired: []KeyDigest{newKey.Digest()}})
		if n.run(time.Second); len(victim.met) != 1 || len(victim.mesh.keys) != 2 {
			t.Errorf("in the round %q, the node met %v, and has %d keys left", name, victim.met, len(victim.mesh.keys))
		}
	}
}

// Node 2 is whoever has a new key that leaked before it was used. The operator gives that change up.
func TestAKeyThatWasGivenUpRetiresNothing(t *testing.T) {
	for name, keys := range map[string]Keys{"alone": {Current: oldKey}, "with another": {Current: oldKey, Next: Key{9}}} {
		n := newNetwork(1, 3, true)
		n.nodes[3].dead = true
		victim := n.boot(1, oldKey)
		victim.setKeys(keyAdded)
		n.boot(2, newKey).setKeys(keyRemoved)
		n.run(time.Second)
		victim.setKeys(keys)
		n.boot(3, oldKey)
		n.run(2 * time.Second)
		if thief, honest := n.now-victim.lastBeat[2], n.now-victim.lastBeat[3]; thief < time.Second || honest > 2*testBeat {
			t.Errorf("with the old key %s, the node last heard the thief %v ago, and its peer %v ago", name, thief, honest)
		}
	}
}
