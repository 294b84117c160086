package link

import (
	"testing"
	"time"
)

// flowSizes are a message that fits in a packet and one that is cut into many.
var flowSizes = map[string]int{"small": 100, "large": 300_000}

// eachFlow runs a test once for each size, after node 1 has sent such a message over a link that is cut.
func eachFlow(t *testing.T, test func(t *testing.T, n *network, flow *Flow, size int, arrived *[]string)) {
	for name, size := range flowSizes {
		t.Run(name, func(t *testing.T) {
			n, flow := settled(1, 2), &Flow{}
			arrived, sender := n.nodes[2].collect(), n.nodes[1]
			n.harm(cut, everyLink)
			sender.wakeIn(turn)
			if !sender.mesh.SendInFlow(sender.clock(), 2, Data, make([]byte, size), flow) {
				t.Fatal("an idle link refused the message")
			}
			test(t, n, flow, size, arrived)
		})
	}
}

func TestAFlowHoldsAMessageUntilItIsDelivered(t *testing.T) {
	eachFlow(t, func(t *testing.T, n *network, flow *Flow, size int, arrived *[]string) {
		if n.run(giveUpAfter / 4); *flow != (Flow{Held: size}) {
			t.Errorf("while the link is cut the flow is %+v, want all %d bytes held", *flow, size)
		}
		n.harm(harm{loss: 0.1, duplicate: 0.1}, everyLink)
		if n.run(2 * time.Second); *flow != (Flow{}) || len(*arrived) != 1 {
			t.Errorf("after the cut the flow is %+v and %d messages have arrived, want it empty and one", *flow, len(*arrived))
		}
	})
}

func TestAFlowTellsOfAMessageThatWasGivenUp(t *testing.T) {
	eachFlow(t, func(t *testing.T, n *network, flow *Flow, _ int, _ *[]string) {
		if n.run(2 * giveUpAfter); *flow != (Flow{Lost: true}) {
			t.Errorf("the flow is %+v, want it lost and nothing held", *flow)
		}
	})
}

func TestAFlowTellsOfAMessageForAProcessThatHasEnded(t *testing.T) {
	eachFlow(t, func(t *testing.T, n *network, flow *Flow, _ int, _ *[]string) {
		n.run(10 * ms)
		n.boot(2, Key{1})
		n.harm(harm{}, everyLink)
		if n.run(giveUpAfter / 4); *flow != (Flow{Lost: true}) {
			t.Errorf("the flow is %+v, want it lost and nothing held", *flow)
		}
	})
}

func TestACancelledFlowIsNotSentAndDelaysNothing(t *testing.T) {
	eachFlow(t, func(t *testing.T, n *network, flow *Flow, _ int, arrived *[]string) {
		flow.Cancelled = true
		n.harm(harm{}, everyLink)
		n.nodes[1].send(2, Data, []byte("later"))
		if n.run(100 * ms); flow.Held != 0 || len(*arrived) != 1 || (*arrived)[0] != "later" {
			t.Errorf("the flow is %+v and %.10q arrived, want nothing held and only the later message", *flow, *arrived)
		}
	})
}
