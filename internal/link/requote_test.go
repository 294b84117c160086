package link

import (
	"testing"
	"time"
)

// Node 2 answers through a relay, since its direct link to node 1 is slow. The relay fails just
// as a burst arrives from node 1, on a link that loses nothing.
func TestAcknowledgementsThatARelayDropsDoNotPassForLoss(t *testing.T) {
	for seed := range uint64(8) {
		n := newNetwork(seed, 3, true)
		n.link(2, 1).delay = 100 * ms
		n.run(5 * time.Second)
		sender, receiver := n.nodes[1], n.nodes[2]
		if out, back := sender.status(2).Relay, receiver.status(1).Relay; out != 0 || back != 3 {
			t.Fatalf("seed %d: the relays are %d out and %d back, want none and 3", seed, out, back)
		}
		n.link(3, 1).harm = cut
		for range 1000 {
			sender.send(2, Data, make([]byte, 700))
		}
		n.run(2 * time.Second)
		if out, in := sender.status(2).Out.Loss, receiver.status(1).In.Loss; max(out, in) > 0.03 {
			t.Errorf("seed %d: the sender measures a loss of %.2f, and the receiver is told of %.2f", seed, out, in)
		}
	}
}
