package sim

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// spanners are clients whose commands span slots. The other clients' checks judge each key alone, and would miss a torn command.
type spanners struct {
	*Clients
	faults  *faults
	stopped bool
	events  int64 // orders the beginnings and ends of calls
}

// exchange is one command, with all its tries.
type exchange struct {
	args         []string
	began, ended int64
	reply        string // empty unless a try was served
	inDoubt      bool
	unanswered   bool // a try's node died, so that may take effect at any time
}

// wordsPerKey has the commands that they use.
var wordsPerKey = map[string]int{"MCAS": 3, "MSET": 2, "MSETNX": 2, "DEL": 1, "MGET": 1, "EXISTS": 1}

// dress sometimes puts a command in a transaction or a script.
func (s *spanners) dress(args []string) operation {
	var keys []string
	for words := range slices.Chunk(args[1:], wordsPerKey[args[0]]) {
		keys = append(keys, words[0])
	}
	switch s.cluster.random.IntN(8) {
	case 0:
		return operation{commands: [][]string{args}, transaction: true}
	case 1:
		return single(slices.Concat([]string{"EVAL", "return redis.call(unpack(ARGV))", strconv.Itoa(len(keys))}, keys, args)...)
	}
	return single(args...)
}

// run sends a command, and then tells done. Under a request ID it tries again elsewhere, sometimes even after an answer.
// It often strikes the client's node, or a leader, in the midst of the steps.
func (s *spanners) run(args []string, once bool, done func(*exchange)) {
	c, f, op := s.cluster, s.faults, s.dress(args)
	if once {
		op.ids = []string{s.requestID()}
	}
	s.events++
	e, tries := &exchange{args: args, began: s.events}, 0
	var try func()
	try = func() {
		via := s.anyNode()
		if tries++; f.striking && c.chance(0.02) {
			f.soon(c.upTo(pick(c.random, 10*time.Millisecond, 100*time.Millisecond)), func() {
				if victim := pick(c.random, via, via, c.Leader(f.anyGroup())); victim != nil && f.mayStrike(victim) && c.now >= f.quietUntil {
					pick(c.random, (*faults).crash, (*faults).isolate, (*faults).pause)(f, victim)
				}
			})
		}
		wasRunning := via.Running()
		s.await(via.submit(0, op), func(call *Call) {
			if op.transaction {
				call.Reply = strings.TrimPrefix(call.Reply, "*1\r\n")
			}
			switch {
			case call.Served() && e.reply != "" && e.reply != call.Reply:
				c.Failf("%v got %q, and then %q", call, e.reply, call.Reply)
			case call.Served():
				e.reply = call.Reply
			case call.InDoubt():
				e.inDoubt, e.unanswered = e.inDoubt || wasRunning, e.unanswered || wasRunning && call.Reply == ""
			case !call.Refused() && (c.options.Level == 0 || !strings.HasPrefix(call.Reply, "-CROSSSLOT")):
				c.Failf("%v got %q", call, call.Reply)
			}
			if once && tries < 4 && !s.stopped && (!call.Served() || c.chance(0.2)) {
				c.After(0, try)
				return
			}
			s.events++
			e.ended = s.events
			done(e)
		})
	}
	try()
}

// loop runs some clients, each of which begins its next step a little after it has called next.
func (s *spanners) loop(clients int, step func(next func())) {
	var next func()
	next = func() {
		s.cluster.After(s.cluster.upTo(pick(s.cluster.random, time.Millisecond, 100*time.Millisecond)), func() {
			if !s.stopped {
				step(next)
			}
		})
	}
	for range clients {
		next()
	}
}

// keySets use three keys at a time, in different groups, and have Porcupine look for one order of all that was done to them.
type keySets struct {
	*spanners
	sets []*keySet
}

type keySet struct {
	keys    []string
	begun   int
	history []*exchange
	seen    [3]string // lately, for MCAS to expect
}

func (s *spanners) startSets() *keySets {
	k := &keySets{spanners: s}
	s.loop(4, k.step)
	return k
}

// present moves on to new keys before the search would take long.
func (k *keySets) present() *keySet {
	const perSet = 40
	if c := k.cluster; len(k.sets) == 0 || k.sets[len(k.sets)-1].begun == perSet {
		set := new(keySet)
		for i := range 3 {
			tag := c.Tag(cluster.GroupID(i % c.Config.Groups))
			if i >= c.Config.Groups && c.chance(0.5) { // any slot, which may be in the same group as another
				tag = ""
			}
			set.keys = append(set.keys, fmt.Sprintf("%sset%d:%d", tag, len(k.sets), i))
		}
		k.sets = append(k.sets, set)
	}
	return k.sets[len(k.sets)-1]
}

func (k *keySets) step(next func()) {
	c, set := k.cluster, k.present()
	name := pick(c.random, "MCAS", "MCAS", "MCAS", "MSET", "MSET", "MSETNX", "DEL", "MGET", "MGET", "MGET", "EXISTS")
	args, token := []string{name}, k.token()
	for _, i := range c.random.Perm(3)[:pick(c.random, 1, 2, 2, 3, 3)] {
		switch args = append(args, set.keys[i]); name {
		case "MCAS":
			args = append(args, set.seen[i], pick(c.random, token, token, token, "", set.seen[i]))
		case "MSET", "MSETNX":
			args = append(args, token)
		}
	}
	isRead := name == "MGET" || name == "EXISTS"
	set.begun++
	k.run(args, !isRead && c.chance(0.5), func(e *exchange) {
		if e.reply != "" || e.inDoubt && !isRead {
			set.history = append(set.history, e)
		}
		if reply, after := set.apply(set.seen, args); reply == e.reply {
			set.seen = after
		} else if name == "MGET" {
			for i, value := range values(e.reply) {
				set.seen[slices.Index(set.keys, args[1+i])] = value
			}
		}
		next()
	})
}

// apply is the model: three strings in one place.
func (set *keySet) apply(before [3]string, args []string) (reply string, after [3]string) {
	step := wordsPerKey[args[0]]
	after, reply = before, fmt.Sprintf("*%d\r\n", len(args)-1)
	present, expected := 0, true
	for words := range slices.Chunk(args[1:], step) {
		i := slices.Index(set.keys, words[0])
		if before[i] == "" {
			reply += "_\r\n"
		} else {
			present, reply = present+1, reply+fmt.Sprintf("$%d\r\n%s\r\n", len(before[i]), before[i])
		}
		if after[i] = ""; step > 1 {
			after[i], expected = words[step-1], expected && before[i] == words[1]
		}
	}
	switch name := args[0]; {
	case name == "MGET":
		return reply, before
	case name == "EXISTS":
		return fmt.Sprintf(":%d\r\n", present), before
	case name == "DEL":
		return fmt.Sprintf(":%d\r\n", present), after
	case name == "MSET":
		return "+OK\r\n", after
	case name == "MCAS" && expected, name == "MSETNX" && present == 0:
		return ":1\r\n", after
	}
	return ":0\r\n", before
}

// audit ends each history with a read of each key alone, and counts the commands that it has judged.
// A write that got UNKNOWN may be missing, but may not take effect after its end.
func (k *keySets) audit() (judged int) {
	c := k.cluster
	for _, set := range k.sets {
		for _, key := range set.keys {
			k.run([]string{"MGET", key}, false, func(e *exchange) {
				if e.reply != "" {
					set.history = append(set.history, e)
				}
			})
		}
	}
	c.Run(AnswerWithin)
	for _, set := range k.sets {
		model := porcupine.NondeterministicModel{
			Init: func() []any { return []any{[3]string{}} },
			Step: func(state, input, _ any) []any {
				e := input.(*exchange)
				if reply, after := set.apply(state.([3]string), e.args); e.reply == "" {
					return []any{state, after}
				} else if reply == e.reply {
					return []any{after}
				}
				return nil
			},
			Equal: func(a, b any) bool { return a == b },
		}
		var operations []porcupine.Operation
		var story strings.Builder
		for _, e := range set.history {
			if e.reply == "" && e.unanswered {
				e.ended = math.MaxInt64
			}
			operations = append(operations, porcupine.Operation{Input: e, Call: e.began, Return: e.ended})
			fmt.Fprintf(&story, "\n%d to %d: %q got %q", e.began, e.ended, e.args, e.reply)
		}
		if judged += len(operations); !porcupine.CheckOperations(model.ToModel(), operations) {
			c.Failf("no order explains this:%s", &story)
		}
	}
	return judged
}

// bank moves money between accounts in all the groups. An account that is absent has none, and any may be overdrawn, so the total is always zero.
type bank struct {
	*spanners
	accounts                []string
	transfers, cuts, mended int
}

func (s *spanners) startBank() *bank {
	b := &bank{spanners: s}
	for i := range 2 * s.cluster.Config.Groups {
		b.accounts = append(b.accounts, fmt.Sprint(s.cluster.Tag(cluster.GroupID(i/2)), "account", i))
	}
	s.loop(3, b.step)
	return b
}

func balanceOf(value string) int {
	balance, _ := strconv.Atoi(value)
	return balance
}

func (b *bank) expectTotal(where string, balances []string) {
	total := 0
	for _, value := range balances {
		total += balanceOf(value)
	}
	if total != 0 {
		b.cluster.Failf("%s has made %d from nothing: %q", where, total, balances)
	}
}

func (b *bank) step(next func()) {
	c, accounts := b.cluster, slices.Clone(b.accounts)
	c.random.Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
	b.run(append([]string{"MGET"}, accounts...), false, func(read *exchange) {
		balances := values(read.reply)
		if b.expectTotal("MGET", balances); read.reply == "" || b.stopped {
			next()
			return
		}
		args, amounts := []string{"MCAS"}, pick(c.random, []int{-5, 5}, []int{-3, 1, 2})
		for i, amount := range amounts {
			args = append(args, accounts[i], balances[i], strconv.Itoa(balanceOf(balances[i])+amount))
		}
		b.run(args, c.chance(0.5), func(e *exchange) {
			if e.reply == ":1\r\n" {
				b.transfers++
			}
			next()
		})
	})
}

func (b *bank) audit() {
	var balances []string
	for _, account := range b.accounts {
		call := b.cluster.Leader(0).Ask("GET", account)
		if !call.Served() {
			b.cluster.Missf("%v got %q, long after the last fault", call, call.Reply)
			return
		}
		balances = append(balances, values(call.Reply)...)
	}
	b.expectTotal("the end", balances)
}

// judgeCut settles a cut's loans as its restored leaders would, and adds up its accounts.
func (b *bank) judgeCut(owners map[int]*kv.MemoryStore) {
	c, machines, tickets := b.cluster, map[*kv.MemoryStore]*kv.Machine{}, uint64(0)
	for _, store := range owners {
		machines[store], _ = kv.Open(store.Clone(), c.Config.IDRetention) // a store in memory has no errors
	}
	apply := func(req kv.Request) []byte {
		m := machines[owners[int(req.Slot)]]
		tickets++
		req.ID = kv.InternalID(m.Clock(), 0, tickets)
		result, _ := m.Apply(&req)
		return result.Reply
	}
	halves := 0
	for _, m := range machines {
		for _, l := range m.TakeLoanChanges().List {
			if l.IsOutcome() || owners[int(l.Slot)] == nil || owners[int(l.Home)] == nil { // it has no account
				continue
			}
			outcome, _ := kv.ReadCancel(apply(kv.CancelDeal(l.Home, l.Deal)))
			apply(kv.ReturnLoan(l.Slot, l.Deal, outcome))
			halves += len(outcome.Slots())
		}
	}
	var balances []string
	for _, account := range b.accounts {
		balances = append(balances, values(string(apply(c.prepare([]string{"GET", account}))))...)
	}
	if b.expectTotal("a cut", balances); len(balances) != len(b.accounts) {
		c.Failf("some accounts of a cut could not be read: %q", balances)
	}
	b.cuts, b.mended = b.cuts+1, b.mended+min(halves, 1)
}
