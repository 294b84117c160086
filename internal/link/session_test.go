package link

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

type recorded struct {
	to     cluster.NodeID
	packet []byte
}

func (n *network) record() *[]recorded {
	tape := new([]recorded)
	n.tap = func(_, to cluster.NodeID, packet []byte) { *tape = append(*tape, recorded{to, bytes.Clone(packet)}) }
	return tape
}

func (n *network) replay(tape []recorded) {
	for _, r := range tape {
		n.nodes[r.to].receive(bytes.Clone(r.packet))
		n.run(5 * ms)
	}
}

func TestNodesMeetOnceFromAColdStart(t *testing.T) {
	ring := func(from, to cluster.NodeID) bool { return to != from%3+1 }
	for _, c := range []struct {
		name   string
		size   int
		harm   harm
		links  func(from, to cluster.NodeID) bool
		within time.Duration
	}{
		{"clean", 5, harm{}, everyLink, 5 * ms},
		{"star", 5, cut, allButHub, 100 * ms},
		{"one-way ring", 3, cut, ring, 100 * ms},
		{"other one-way ring", 3, cut, func(from, to cluster.NodeID) bool { return ring(to, from) }, 100 * ms},
		{"loss", 5, harm{loss: 0.6, duplicate: 0.3}, everyLink, 600 * ms},
		{"distant", 5, harm{delay: 200 * ms, jitter: 90 * ms}, everyLink, 900 * ms},
	} {
		for seed := range seeds(5, 100) {
			n := newNetwork(seed, c.size, true)
			n.harm(c.harm, c.links)
			for _, node := range n.nodes[1:] {
				node.wakeIn(0)
			}
			for _, wait := range []time.Duration{c.within, time.Second} {
				n.run(wait)
				for _, node := range n.nodes[1:] {
					if len(node.met) != c.size-1 {
						t.Fatalf("%s, seed %d: after %v node %d has met %v", c.name, seed, n.now, node.id, node.met)
					}
				}
			}
		}
	}
}

func TestNothingCrossesARestart(t *testing.T) {
	n := settled(1, 2)
	got := n.nodes[1].collect()
	n.harm(harm{delay: 100 * ms}, only(2, 1))
	n.nodes[2].send(1, Data, []byte("from the old process"))
	n.run(ms)
	n.harm(harm{}, everyLink)
	reborn := n.boot(2, Key{1})
	gotReborn := reborn.collect()
	n.nodes[1].send(2, Data, []byte("for the old process"))
	reborn.send(1, Data, []byte("from the new process"))
	n.run(4 * ms)
	if met := n.nodes[1].met; len(met) != 2 {
		t.Errorf("two round trips after the restart, node 1 has met %v", met)
	}
	n.run(time.Second)
	if !slices.Equal(*got, []string{"from the new process"}) || len(*gotReborn) != 0 {
		t.Errorf("node 1 got %q and node 2 got %q", *got, *gotReborn)
	}
}

func TestADelayedHandshakeCannotBringBackADeadProcess(t *testing.T) {
	n := settled(1, 2)
	n.boot(2, Key{1}).wakeIn(0)
	n.run(ms) // its hello is on the way; its proof of life will be slow
	n.harm(harm{delay: 100 * ms}, only(2, 1))
	n.run(10 * ms)
	n.harm(harm{}, everyLink)
	third := n.boot(2, Key{1})
	n.run(time.Second)
	if node := n.nodes[1]; len(node.met) != 2 || node.mesh.peers[2].keys.process != third.mesh.process {
		t.Errorf("node 1 has met %v, want the first and third processes only", node.met)
	}
}

func TestRestartsOnBadLinksKeepProcessesApart(t *testing.T) {
	for seed := range seeds(5, 200) {
		n, lives := newNetwork(seed, 3, true), map[processID]byte{}
		watch := func(node *testNode) {
			lives[node.mesh.process] = byte(len(lives))
			seen, newest := map[string]bool{}, map[cluster.NodeID]byte{}
			node.deliver = func(from cluster.NodeID, _ Class, message []byte) {
				met := lives[node.mesh.peers[from].keys.process]
				if seen[string(message)] || message[0] != met || met < newest[from] {
					t.Fatalf("seed %d: node %d got %v, having met life %d after life %d", seed, node.id, message, met, newest[from])
				}
				seen[string(message)], newest[from] = true, met
			}
		}
		for _, node := range n.nodes[1:] {
			watch(node)
		}
		pick := func() cluster.NodeID { return cluster.NodeID(1 + n.random.IntN(3)) }
		n.harm(harm{loss: 0.2, duplicate: 0.2, jitter: 100 * ms}, everyLink)
		n.arrivals(8, 2*time.Second, func() { watch(n.boot(pick(), Key{1})) })
		n.arrivals(200, 2*time.Second, func() {
			sender := n.nodes[pick()]
			sender.send(pick(), Data, fmt.Append([]byte{lives[sender.mesh.process]}, n.now))
		})
		n.run(3500 * ms)
		for _, node := range n.nodes[1:] {
			for _, p := range node.mesh.neighbours {
				if p.keys.process != n.nodes[p.id].mesh.process || n.now-node.lastBeat[p.id] > 200*ms {
					t.Fatalf("seed %d: node %d does not hear the living process of node %d", seed, node.id, p.id)
				}
			}
		}
	}
}

func TestARecordingIsUseless(t *testing.T) {
	n := newNetwork(1, 3, true)
	tape := n.record()
	n.harm(cut, only(1, 2))
	got, secret := n.nodes[2].collect(), "a secret that goes through a relay"
	n.nodes[1].send(2, Data, []byte(secret))
	n.run(200 * ms)
	n.tap = nil
	for _, r := range *tape {
		if bytes.Contains(r.packet, []byte("secret")) {
			t.Fatal("a packet shows its contents")
		}
	}
	n.replay(*tape)
	if !slices.Equal(*got, []string{secret}) || len(n.nodes[2].met) != 2 {
		t.Errorf("after a replay node 2 has %q and has met %v", *got, n.nodes[2].met)
	}

	n.nodes[1].dead, n.nodes[3].dead = true, true
	n.run(10 * ms)
	reborn := n.boot(2, Key{1})
	got = reborn.collect()
	n.replay(*tape)
	if len(*got)+len(reborn.met)+len(reborn.lastBeat) != 0 {
		t.Errorf("after a restart, a replay delivered %q and introduced %v", *got, reborn.met)
	}
}

func TestNoBitOfAPacketCanBeChanged(t *testing.T) {
	n := newNetwork(1, 3, true)
	tape := n.record()
	n.harm(cut, only(1, 2))
	n.run(150 * ms)
	kinds := map[byte]bool{}
	for _, r := range *tape {
		if kinds[r.packet[0]] {
			continue
		}
		kinds[r.packet[0]] = true
		node := n.nodes[r.to]
		for bit := range 8 * len(r.packet) {
			forged, before := bytes.Clone(r.packet), node.mesh.Rejected()
			forged[bit/8] ^= 1 << (bit % 8)
			if node.receive(forged); node.mesh.Rejected() != before+1 {
				t.Fatalf("a packet of kind %#x was accepted with bit %d changed", r.packet[0], bit)
			}
		}
	}
	if len(kinds) != 4 {
		t.Errorf("tried %d kinds of packet, want all 4", len(kinds))
	}
}

func TestAnOutsiderIsNeitherAnsweredNorRelayed(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"wrong key":     func(c *Config) { c.Key[0]++ },
		"wrong cluster": func(c *Config) { c.Cluster[0]++ },
	} {
		n := newNetwork(1, 3, true)
		outsider := n.nodes[3]
		config := outsider.mesh.config
		change(&config)
		outsider.mesh = New(config, outsider, outsider.clock())
		outsider.mesh.SetNeighbours(outsider.clock(), map[cluster.NodeID][]cluster.NodeID{1: {2}, 2: {1}})
		n.tap = func(from, _ cluster.NodeID, packet []byte) {
			if from != 3 && nodeAt(packet[1:]) == 3 {
				t.Fatalf("%s: node %d relayed for the outsider", name, from)
			}
		}
		n.run(time.Second)
		if s := n.nodes[1].status(3); s.Connected || s.Rejected == 0 || len(outsider.met) != 0 || len(n.nodes[1].met) != 1 {
			t.Errorf("%s: the outsider met %v, and node 1 says %+v", name, outsider.met, s)
		}
	}
}

func TestNodesThatGiveOneNumberTwoNamesDoNotMeet(t *testing.T) {
	n := newNetwork(1, 3, false)
	for id, second := range map[cluster.NodeID]string{1: "b", 2: "b", 3: "other"} {
		node := n.nodes[id]
		node.mesh.config.Name = func(id cluster.NodeID) string { return []string{1: "a", 2: second, 3: "c"}[id] }
	}
	n.run(time.Second)
	if !n.nodes[1].status(2).Connected || !n.nodes[1].status(3).Connected || n.nodes[2].status(3).Connected {
		t.Error("node 1 should meet both others, and those should not meet, since they disagree on who node 2 is")
	}
}

func TestARelayPassesOnOnlyAPeersOwnPacketsAndOnlyOnce(t *testing.T) {
	n := settled(1, 3)
	sender, relay := n.nodes[1].mesh, n.nodes[3]
	passes := func(from, to cluster.NodeID) int {
		hop := sender.peers[3]
		parcel := pad(appendNode(append(appendNode(nil, to), kindSealed), from), 100)
		number := hop.ledger.add(record{sentAt: n.nodes[1].clock(), path: hop.routes.direct, envelope: true})
		envelope := hop.keys.current().seal(nil, kindEnvelope, 1, number, parcel)
		before := len(relay.mesh.ready)
		relay.receive(bytes.Clone(envelope))
		relay.receive(envelope)
		return len(relay.mesh.ready) - before
	}
	if own, others, outward := passes(1, 2), passes(4, 2), passes(1, 9); own != 1 || others != 0 || outward != 0 {
		t.Errorf("passed on %d of its own, %d of another's and %d to a stranger; want 1, 0 and 0", own, others, outward)
	}
	relay.mesh.config.Relay = false
	if passes(1, 2) != 0 {
		t.Error("a packet was passed on with relaying off")
	}
}

func TestChangingKeysDisturbsNothing(t *testing.T) {
	n := settled(1, 2)
	n.harm(harm{loss: 0.2, jitter: 10 * ms}, everyLink)
	got, sent := n.nodes[2].collect(), 0
	n.arrivals(1000, 3*time.Second, func() { sent++; n.nodes[1].send(2, Data, nil) })
	keys := &n.nodes[1].mesh.peers[2].keys
	for range 2 * maxSessions {
		worn := keys.current()
		worn.packets = rekeyAfter
		if n.run(400 * ms); keys.current() == worn {
			t.Fatal("a worn key is still in use")
		}
	}
	if len(*got) != sent || len(n.nodes[1].met) != 1 || len(n.nodes[2].met) != 1 {
		t.Errorf("%d of %d arrived, and the nodes met %v and %v", len(*got), sent, n.nodes[1].met, n.nodes[2].met)
	}
}

func TestKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	if err := WriteKeyFile(path); err != nil {
		t.Fatal(err)
	}
	keys, err := ReadKeyFile(path)
	key := keys.Current
	if info, _ := os.Stat(path); err != nil || key == (Key{}) || info.Mode().Perm() != 0o600 {
		t.Fatalf("error %v, mode %v", err, info.Mode())
	}
	if WriteKeyFile(path) == nil {
		t.Error("the key was overwritten")
	}
	if shown := fmt.Sprintf("%v %x %d", key, key, key); strings.ContainsAny(shown, "0123456789") {
		t.Errorf("the key prints as %s", shown)
	}
	if err := os.WriteFile(path, []byte("abcd\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadKeyFile(path); err == nil {
		t.Error("a short key was accepted")
	}
}

// FuzzReceive gives a node arbitrary packets, first as a stranger would, and then
// sealed by a peer that holds the key.
func FuzzReceive(f *testing.F) {
	n := newNetwork(1, 2, true)
	tape := n.record()
	n.run(2 * testBeat)
	for _, r := range *tape {
		f.Add(r.packet)
	}
	fragment := piece{data: []byte("half"), start: 9, offset: 4, total: 8, class: Data}
	f.Add(fragment.append([]byte{flagProbe}))
	f.Add(report{}.append(n.nodes[1].mesh.peers[2].arrivals.appendAck([]byte{0}, never, time.Second, ms, 4)))
	f.Add([]byte{flagUrgent, frameBeat, 100, 1, 0, frameWhole | byte(Data), 50, 2, 'h', 'i'})
	f.Add([]byte{0, frameCoded, 1, 9, frameWhole | byte(Data), 50, 2, 'h', 'i'})
	f.Add([]byte{0, frameRepair, 1, 3, 0, 1, 2, 3, 4, 5, 6, 7})
	f.Fuzz(func(t *testing.T, input []byte) {
		n := settled(1, 2)
		victim := n.nodes[2]
		got := victim.collect()
		victim.receive(bytes.Clone(input))
		if n.run(testBeat); len(*got) != 0 || len(victim.met) != 1 {
			t.Fatalf("a stranger's packet delivered %q and introduced %v", *got, victim.met)
		}
		victim.send(1, Data, make([]byte, 5000))
		p := n.nodes[1].mesh.peers[2]
		for _, kind := range []byte{kindSealed, kindEnvelope} {
			number := p.ledger.add(record{sentAt: n.nodes[1].clock(), path: p.routes.direct})
			victim.receive(p.keys.current().seal(nil, kind, 1, number, input))
		}
		n.run(3 * testBeat)
	})
}
