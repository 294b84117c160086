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
		restored.setKeys(Keys{Current: oldKey})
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
