package promises

import "time"

var (
	popCommand      = command{"BLPOP", "q", "1"}
	dispatchCommand = command{"EVAL", dispatchScript}
	deliverCommand  = command{"XREADGROUP", "x", ">"}
)

// askDepot runs a command after all earlier ones, on a depot whose queue began with the job j.
func (p *plant) askDepot(c command, reply string) *plant {
	if len(p.byKey(depot)) == 0 {
		p.add(operation{Kind: depot, Write: true, Commands: []command{{"RPUSH", "q", "j"}}}, 0, 0, 0.1, "1")
	}
	start := float64(len(p.Operations)) / 10
	p.add(operation{Kind: depot, Write: true, Commands: []command{c}}, 1, start, start+0.05, reply)
	return p
}

func (p *plant) doubtPop(pop command) {
	p.add(operation{Kind: depot, Write: true, Blocks: blockFor, Commands: []command{pop}}, 1, 25, 26, "-UNKNOWN perhaps")
}

// hear has a and then b published on one connection, c on another, and d refused. Each text is what one subscriber got.
func (p *plant) hear(texts ...string) {
	p.add(operation{Kind: message, Token: "a"}, 0, 1, 2, "0")
	p.add(operation{Kind: message, Token: "b", After: "a"}, 0, 1, 2, "0")
	p.add(operation{Kind: message, Token: "c"}, 1, 1, 2, "-UNKNOWN perhaps")
	p.add(operation{Kind: message, Token: "d"}, 2, 1, 2, "-TRYAGAIN later")
	for node, text := range texts {
		p.Subscriptions = append(p.Subscriptions, subscription{node, string(message), elementsOf(text)})
	}
}

func (p *plant) hearOfTimers(text string) {
	p.Subscriptions = append(p.Subscriptions, subscription{0, expiredChannel, elementsOf(text)})
}

// moveSlots adds a second group, with the same voters, that may have any slot.
func (p *plant) moveSlots() {
	for i, w := range p.Worlds {
		p.Worlds[i].SlotsMove, p.Worlds[i].Voters = true, [][]int{w.Voters[0], w.Voters[0]}
	}
}

func (p *plant) restore(value string) {
	p.Restored = restoration{seconds(5), map[string]string{string(ledger): value}}
}

var featureSpoilers = []spoiler{
	{"nothing, in a depot", "", func(p *plant) {
		p.askDepot(dispatchCommand, "[j 0-1]").askDepot(popCommand, null).askDepot(deliverCommand, "[[x [[0-1 [job j]]]]]")
	}},
	{"two clients pop one element", "depots-linearizable", func(p *plant) { p.askDepot(popCommand, "[q j]").askDepot(popCommand, "[q j]") }},
	{"a refused pop takes it", "depots-linearizable", func(p *plant) { p.askDepot(popCommand, "-TRYAGAIN later").askDepot(popCommand, null) }},
	{"half a script shows", "depots-linearizable", func(p *plant) { p.askDepot(dispatchCommand, "[j 0-1]").askDepot(deliverCommand, null) }},
	{"a script that fails leaves a trace", "depots-linearizable", func(p *plant) {
		p.askDepot(command{"EVAL", decliningScript}, "-DECLINED on purpose").askDepot(readDepot("")[0], "[j declined]")
	}},
	{"a group forgets a delivery", "depots-linearizable", func(p *plant) {
		p.askDepot(dispatchCommand, "[j 0-1]").askDepot(deliverCommand, "[[x [[0-1 [job j]]]]]").askDepot(command{"XPENDING"}, "[0 (nil) (nil) (nil)]")
	}},
	{"messages are lost", "", func(p *plant) { p.hear("a c b", "b", "a c") }},
	{"a message comes twice", "message-at-most-once", func(p *plant) { p.hear("c a c") }},
	{"a refused message comes", "message-was-published", func(p *plant) { p.hear("a d") }},
	{"one connection's messages change places", "message-order", func(p *plant) { p.hear("b a") }},
	{"scripts' messages keep their order", "", func(p *plant) { p.hear("a@n@7 c@m@2 b@n@8") }},
	{"or leave it", "message-commit-order", func(p *plant) { p.hear("a@n@8 c@n@7") }},
	{"or one is passed over", "message-not-lost", func(p *plant) { p.hear("a@n@7 c@n@9") }},
	{"an expiry is heard twice", "expiry-heard-once", func(p *plant) { p.hearOfTimers("armed:timer timer timer") }},
	{"or not at all", "expiry-heard-once", func(p *plant) { p.hearOfTimers("timer armed:timer armed:timer") }},
	{"subscribers disagree", "message-order", func(p *plant) { p.hear("a c", "c a") }},
	{"a wait adds to the time for a reply", "", func(p *plant) { p.refused.Blocks = seconds(1); p.refused.runs(2, 6) }},
	{"but only its timeout", "answer-in-3s", func(p *plant) { p.refused.Blocks = seconds(1); p.refused.runs(2, 6.01) }},
	{"a stranded node serves a slot that moves", "stranded-serves-nothing", func(p *plant) { p.moveSlots(); p.add(*p.look, 0, 22, 22.1, "t0000002") }},
	{"a majority refuses one", "majority-commits", func(p *plant) { p.moveSlots(); p.refused.runs(25, 26) }},
	{"a plain pop is in doubt", "majority-commits", func(p *plant) { p.doubtPop(popCommand) }},
	{"or one under ONCE", "majority-commits", func(p *plant) { p.doubtPop(once(time.Now(), popCommand...)) }},
	{"a read needs no majority", "no-read-after-a-cut", func(p *plant) { p.LeaseReads = false; p.add(*p.look, 0, 20.2, 20.3, "t0000002") }},
	{"a backup lacks later writes", "", func(p *plant) { p.restore("t0000001") }},
	{"or an earlier one", "backup-is-whole", func(p *plant) { p.restore("") }},
	{"or half of a transaction", "backup-is-whole", func(p *plant) { p.restore("t0000001t000") }},
}
