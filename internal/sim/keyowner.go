package sim

import (
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// keyOwner is a client that owns a few keys, and writes to them with any command, one
// operation at a time, while others read them. With one writer the keys pass through a
// single chain of states, so every reply can be checked against a model at once.
//
// A write that stays in doubt may take effect at any later time. The owner then
// retires, and another begins with new keys.
type keyOwner struct {
	*Clients
	group  cluster.GroupID
	prefix string

	// states holds the keys after each write. The last may be that of a write in flight.
	states []model
	// floor is the index of the latest state that any reply has shown.
	floor int

	writing, inDoubt bool
	ttls             int
	repeatable       []*ownerWrite // under ONCE, and answered
}

// ownerWrite is one write, which is sent several times if it has request IDs.
type ownerWrite struct {
	operation
	want string
	// mayAbort is set if WATCH may give a false alarm.
	mayAbort bool
	attempts int
	inDoubt  bool
	// idIsUsed is set once a watched transaction is known to have run or aborted, and so may be sent again.
	idIsUsed bool
}

// aborted is the reply to an EXEC whose watched key has changed.
const aborted = "_\r\n"

func (cs *Clients) newKeyOwner(g cluster.GroupID) *keyOwner {
	return &keyOwner{Clients: cs, group: g, prefix: cs.pairs[g].tag + cs.token(), states: []model{{store: kv.NewStoreAt(cs.cluster.options.Level)}}}
}

func (cs *Clients) stepKeyOwner(i int) {
	s := cs.owners[i]
	switch roll := cs.cluster.random.IntN(16); {
	case s.inDoubt:
		cs.retired, cs.owners[i] = append(cs.retired, s), cs.newKeyOwner(s.group)
	case s.writing || roll < 2:
		s.read(s.anyNode(), s.drawRead())
	case roll == 2 && len(s.repeatable) > 0:
		s.repeatWrite(pick(cs.cluster.random, s.repeatable...))
	case roll < 5:
		s.watchAndWrite()
	default:
		s.write(s.drawWrite(s.maybeTransaction()), false, func() {})
	}
}

func (s *keyOwner) maybeTransaction() bool { return s.cluster.chance(0.2) }

func (s *keyOwner) drawCommands(templates, ofFourthLevel []string) (commands [][]string) {
	if s.hasCollections() && s.cluster.chance(0.5) {
		templates = ofFourthLevel
	}
	for range pick(s.cluster.random, 1, 1, 1, 2, 4) {
		commands = append(commands, s.expand(pick(s.cluster.random, templates...)))
	}
	return commands
}

func (s *keyOwner) drawRead() operation {
	return operation{commands: s.drawCommands(readTemplates, s.laterReads()), transaction: s.maybeTransaction()}
}

func (s *keyOwner) drawWrite(transaction bool) operation {
	op, once := operation{commands: s.drawCommands(writeTemplates, s.laterWrites()), transaction: transaction}, s.cluster.chance(0.6)
	// A read in a pipeline has no ID, and would see the later writes if it were sent again.
	if len(op.commands) > 1 && (transaction || !once) {
		op.commands = slices.Insert(op.commands, 1, s.drawCommands(readTemplates, s.laterReads())...)
	}
	for i := range op.commands {
		if once && (i == 0 || !transaction) {
			op.ids = append(op.ids, s.requestID())
		}
	}
	return op
}

// readAll reads all that there is to know of the given keys, or of every key.
func (s *keyOwner) readAll(names ...string) (op operation) {
	if names == nil {
		names = slices.Concat(ownedKeys, collectionKeys)
	}
	for _, name := range names {
		for _, command := range []string{"GET", "HGETALL", "PEXPIRETIME"} {
			op.commands = append(op.commands, []string{command, s.prefix + name})
		}
		if s.hasCollections() {
			op.commands = append(op.commands, readCollection(s.prefix+name)...)
		}
	}
	return op
}

// read checks that the reply fits some state from the floor at its start to the present.
func (s *keyOwner) read(n *Node, op operation) {
	floor := s.floor
	s.await(n.submit(s.group, op), func(call *Call) {
		if !call.answered() {
			return
		}
		var wanted []string
		for i := floor; i < len(s.states); i++ {
			if i > floor && s.sawRoundOf(i, op, call.Reply) {
				return
			}
			want, _ := s.states[i].run(s.cluster, op)
			if wanted = append(wanted, want); op.sameReply(call.Reply, want) {
				s.floor = max(s.floor, i)
				s.countChecked(op)
				return
			}
		}
		s.cluster.Failf("wrong read: %s answered %v with %q, and not one of %q", n.Name, call, call.Reply, wanted)
	})
}

func (s *keyOwner) countChecked(op operation) {
	for _, args := range op.commands {
		s.Checked[strings.ToLower(args[0])]++
	}
	s.Checked["once"] += len(op.ids)
	if op.transaction {
		s.Checked["exec"]++
	} else if op.inArray() {
		s.Checked["pipeline"]++
	}
}

func (s *keyOwner) latest() model { return s.states[len(s.states)-1] }

// watchAndWrite sometimes writes between WATCH and EXEC. If that changes the key, EXEC
// must abort. It must not if nothing was written and the key exists.
func (s *keyOwner) watchAndWrite() {
	c, name := s.cluster, pick(s.cluster.random, ownedKeys...)
	before, _ := s.latest().run(c, s.readAll(name))
	s.writing = true
	s.watch(s.group, s.prefix+name, func(watching *connection) {
		s.writing = false
		drawWatched := func() operation {
			op := s.drawWrite(true)
			op.watching = watching
			return op
		}
		switch absent := strings.HasSuffix(before, ":-2\r\n") || s.SlotsMove && strings.Contains(before, "\n:-2\r\n"); {
		case watching == nil:
		case c.chance(0.5):
			s.write(drawWatched(), absent, func() {})
		default:
			s.write(s.drawWrite(false), false, func() {
				op := drawWatched()
				if after, _ := s.latest().run(c, s.readAll(name)); after == before {
					s.write(op, true, func() {})
				} else {
					s.begin(&ownerWrite{operation: op, want: aborted}, s.latest(), func() { s.Checked["watch"]++ })
				}
			})
		}
	})
}

func (s *keyOwner) write(op operation, mayAbort bool, then func()) {
	want, after := s.latest().run(s.cluster, op)
	if op.isTooMuchWork() {
		want, after = tooMuchWork, s.latest()
	}
	s.begin(&ownerWrite{operation: op, want: want, mayAbort: mayAbort}, after, then)
}

// begin sends a write that leads to the given state, and calls then once it is answered.
func (s *keyOwner) begin(w *ownerWrite, after model, then func()) {
	after.between = s.firstRounds(w.operation)
	if !s.stopped {
		s.states, s.writing = append(s.states, after), true
		s.attempt(w, then)
	}
}

// sendAgain sends a write with no WATCH, whether or not it had one.
func (s *keyOwner) sendAgain(w *ownerWrite) *Call {
	op := w.operation
	op.watching = nil
	return s.anyNode().submit(s.group, op)
}

func (s *keyOwner) attempt(w *ownerWrite, then func()) {
	var call *Call
	if w.attempts++; w.watching != nil && w.attempts == 1 {
		call = w.watching.send(w.operation)
	} else {
		call = s.sendAgain(w)
	}
	s.await(call, func(call *Call) {
		cutShort := w.cutShort(call.Reply, w.want)
		if w.inDoubt = w.inDoubt || call.InDoubt() || cutShort; call.answered() && !cutShort {
			s.finish(w, call)
			then()
		} else {
			s.retry(w, call, then)
		}
	})
}

// retry follows a call that has not settled a write.
func (s *keyOwner) retry(w *ownerWrite, last *Call, then func()) {
	const maxAttempts = 4
	mayRetry := w.ids != nil && w.attempts < maxAttempts && !s.stopped
	switch {
	case mayRetry && (w.watching == nil || w.idIsUsed):
		s.attempt(w, then)
	case mayRetry && w.inDoubt:
		s.settle(w, then)
	case w.inDoubt:
		s.inDoubt = true
		s.allowFirstRounds()
	default:
		s.takeBack(last)
	}
}

// firstRounds returns the states that a pipeline may stop in. Its batch can end only once a heavy script has run.
func (s *keyOwner) firstRounds(op operation) (states []model) {
	heavy := slices.IndexFunc(op.commands, func(args []string) bool { return slices.Contains(args, heavyScript) })
	for count := heavy + 1; op.isPipeline() && heavy >= 0 && count < len(op.commands); count++ {
		_, between := s.latest().run(s.cluster, operation{commands: op.commands[:count]})
		states = append(states, between)
	}
	return states
}

// sawRoundOf reports whether a read saw a pipeline on its way to a state. No later read may then see less of it.
func (s *keyOwner) sawRoundOf(state int, read operation, reply string) bool {
	round := slices.IndexFunc(s.states[state].between, func(m model) bool {
		want, _ := m.run(s.cluster, read)
		return read.sameReply(reply, want)
	})
	if round >= 0 && state == len(s.states)-1 && s.floor < state {
		s.allowFirstRounds()
		s.floor = state + round
	}
	return round >= 0
}

// allowFirstRounds adds those states for the last pipeline, once it has been seen in one or is left in doubt.
func (s *keyOwner) allowFirstRounds() {
	if last := len(s.states) - 1; s.floor < last {
		between := s.states[last].between
		s.states[last].between = nil
		s.states = slices.Insert(s.states, last, between...)
	}
}

// settle does what docs/commands.md says of a watched transaction that is in doubt: it uses up the ID.
func (s *keyOwner) settle(w *ownerWrite, then func()) {
	w.attempts++
	s.send(s.anyNode(), func(call *Call) {
		if call.Served() {
			s.takeBack(call)
			return
		}
		w.idIsUsed = strings.HasPrefix(call.Reply, "-ERR request ID was already used")
		s.retry(w, call, then)
	}, "ONCE", w.ids[0], "DEL", s.prefix+"unused")
}

// finish follows the answer with the reads most likely to miss the write.
func (s *keyOwner) finish(w *ownerWrite, call *Call) {
	switch {
	case w.mayAbort && call.Reply == aborted:
		s.takeBack(call)
	case w.sameReply(call.Reply, w.want):
		s.floor, s.writing = len(s.states)-1, false
		s.countChecked(w.operation)
	default:
		s.cluster.Failf("wrong answer: %s answered %v with %q, and not %q", call.Node.Name, call, call.Reply, w.want)
	}
	if w.want = call.Reply; w.ids != nil {
		s.repeatable = append(s.repeatable, w)
	}
	s.askLeaders(s.group, func(n *Node) {
		key := likelyKey(pick(s.cluster.random, w.commands...))
		s.read(n, pick(s.cluster.random, s.drawRead(), s.readAll(strings.TrimPrefix(key, s.prefix))))
	})
}

// takeBack forgets the state of a write that was not applied.
func (s *keyOwner) takeBack(call *Call) {
	s.states, s.writing = s.states[:len(s.states)-1], false
	if s.floor == len(s.states) {
		s.cluster.Failf("%s answered %v with %q, yet a read has seen it applied", call.Node.Name, call, call.Reply)
	}
}

// repeatWrite sends an old write again. If that ran it again, later reads would tell.
func (s *keyOwner) repeatWrite(w *ownerWrite) {
	s.await(s.sendAgain(w), func(call *Call) {
		if call.answered() && call.Reply != w.want && !w.cutShort(call.Reply, w.want) {
			s.cluster.Failf("%s answered a repeat of %v with %q, and not %q again", call.Node.Name, call, call.Reply, w.want)
		}
	})
}
