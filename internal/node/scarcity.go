package node

// scarcity says how far background work should give way to requests, from 0 to 1. A loop that wakes late shows that threads
// queue for processors, whether the node has one of its own or shares many. At starvedOversleep, chores get one processor.
func (p *pace) scarcity() float64 {
	if p.idle() {
		return 0
	}
	return float64(p.oversleep) / float64(2*starvedOversleep)
}
