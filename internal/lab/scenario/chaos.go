package scenario

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// dice draws random faults for a cluster.
type dice struct {
	*rand.Rand
	nodes, groups int
}

// chaos draws faults in four lanes, which overlap: links, processes, disks and
// clocks. Each lane deals its kinds from a shuffled deck, so that even a short
// run meets most of them.
func chaos(seed uint64, nodes, groups int, duration time.Duration) (faults []Timed) {
	d := dice{rand.New(rand.NewPCG(seed, 0)), nodes, groups}
	for _, lane := range []struct {
		deck    func() []lab.Fault
		longest time.Duration // of a fault, and of the gap after it
	}{
		{d.linkFaults, 4 * time.Second},
		{d.processFaults, 6 * time.Second},
		{d.diskFaults, 8 * time.Second},
		{d.clockFaults, 15 * time.Second},
	} {
		for at := d.upTo(lane.longest); at < duration; {
			deck := lane.deck()
			for _, i := range d.Perm(len(deck)) {
				deck[i].Group = d.IntN(groups)
				length := d.upTo(lane.longest)
				if at < duration {
					faults = append(faults, Timed{at, length, deck[i]})
				}
				at += length + d.upTo(lane.longest)
			}
		}
	}
	return faults
}

func (d dice) upTo(longest time.Duration) time.Duration {
	return (longest/10 + time.Duration(d.Int64N(int64(longest*9/10)))).Round(time.Millisecond)
}

// node selects one node, which is a leader half the time.
func (d dice) node() []string {
	if d.IntN(2) == 0 {
		return []string{"leader"}
	}
	return []string{fmt.Sprint("n", d.IntN(d.nodes))}
}

func (d dice) zone(first, offset int) []string {
	return []string{"zone:" + lab.Zones[(first+offset)%min(len(lab.Zones), d.nodes)]}
}

func (d dice) linkFaults() (deck []lab.Fault) {
	for _, condition := range []proxy.Condition{
		{Block: true},
		{Block: true},
		{Block: true, Flap: d.upTo(time.Second)},
		{Block: true, Over: 600},
		{Drop: 0.3},
		{Drop: 0.3, Burst: 20},
		{Delay: d.upTo(250 * time.Millisecond)},
		{Jitter: d.upTo(200 * time.Millisecond)},
		{Duplicate: 0.3, Reorder: 0.3},
		{Mbits: 10},
	} {
		f, zone := lab.Fault{Kind: lab.Link, Condition: condition, Both: d.IntN(2) == 0}, d.IntN(len(lab.Zones))
		switch d.IntN(4) {
		case 0:
			f.From, f.To = d.node(), []string{"all"}
		case 1:
			f.From, f.To = []string{"all"}, d.node()
		case 2:
			f.From, f.To = d.zone(zone, 0), d.zone(zone, 1)
		default:
			f.From, f.To = d.zone(zone, 0), []string{"all"}
		}
		deck = append(deck, f)
	}
	return deck
}

func (d dice) processFaults() []lab.Fault {
	return append(d.onOneNode(lab.Kill, lab.Kill, lab.Pause, lab.Pause, lab.Stop, lab.PowerCut),
		lab.Fault{Kind: lab.Kill, Nodes: d.zone(d.IntN(len(lab.Zones)), 0)},
		lab.Fault{Kind: []lab.Kind{lab.Kill, lab.PowerCut}[d.IntN(2)], Nodes: []string{"all"}},
	)
}

func (d dice) diskFaults() []lab.Fault {
	return d.onOneNode(lab.Wipe, lab.Rollback, lab.Corrupt, lab.Stall, lab.Full)
}

func (d dice) clockFaults() []lab.Fault {
	deck := d.onOneNode(lab.Clock, lab.Clock)
	deck[0].Jump, deck[1].Jump = d.upTo(12*time.Hour), -d.upTo(12*time.Hour)
	return deck
}

func (d dice) onOneNode(kinds ...lab.Kind) (deck []lab.Fault) {
	for _, kind := range kinds {
		deck = append(deck, lab.Fault{Kind: kind, Nodes: d.node()})
	}
	return deck
}
