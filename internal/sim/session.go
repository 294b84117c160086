package sim

import (
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// session is a client that owns a few keys, and writes to them with any command, one
// operation at a time, while others read them. With one writer the keys pass through a
// single chain of states, so every reply can be checked against a model at once.
//
// A write that stays in doubt may take effect at any later time. The session then
// retires, and another begins with new keys.
type session struct {
	*Clients
	group  cluster.GroupID
	prefix string

	// states holds the keys after each write. The last may be that of a write in flight.
	states []model
	// floor is the index of the latest state that any reply has shown.
	floor int

	writing, inDoubt bool
	lives            int
	repeatable       []*sessionWrite // under ONCE, and answered
}

// sessionWrite is one write, which is sent several times if it has request IDs.
type sessionWrite struct {
	operation
	prepared kv.Request
	want     string
	// mayAbort is set if WATCH may give a false alarm.
	mayAbort bool
	attempts int
	inDoubt  bool
}

// aborted is the reply to an EXEC whose watched key has changed.
const aborted = "*-1\r\n"

func (cs *Clients) newSession(g cluster.GroupID) *session {
	return &session{Clients: cs, group: g, prefix: cs.pairs[g].tag + cs.token(), states: []model{{store: kv.NewStoreAt(cs.cluster.options.Level)}}}
}

func (cs *Clients) stepSession(i int) {
	s := cs.sessions[i]
	switch roll := cs.cluster.random.IntN(16); {
	case s.inDoubt:
		cs.retired, cs.sessions[i] = append(cs.retired, s), cs.newSession(s.group)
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

func (s *session) maybeTransaction() *kv.Transaction {
	if s.cluster.chance(0.2) {
		return &kv.Transaction{}
	}
	return nil
}

func (s *session) drawCommands(templates, ofFourthLevel []string) (commands [][]string) {
	if s.hasCollections() && s.cluster.chance(0.5) {
		templates = ofFourthLevel
	}
	for range pick(s.cluster.random, 1, 1, 1, 2, 4) {
		commands = append(commands, s.expand(pick(s.cluster.random, templates...)))
	}
	return commands
}

func (s *session) drawRead() operation {
	return operation{commands: s.drawCommands(readTemplates, collectionReads), transaction: s.maybeTransaction()}
}

func (s *session) drawWrite(transaction *kv.Transaction) operation {
	op, once := operation{commands: s.drawCommands(writeTemplates, collectionWrites), transaction: transaction}, s.cluster.chance(0.6)
	// A read in a pipeline has no ID, and would see the later writes if it were sent again.
	if len(op.commands) > 1 && (transaction != nil || !once) {
		op.commands = slices.Insert(op.commands, 1, s.drawCommands(readTemplates, collectionReads)...)
	}
	op.lightenPipeline()
	for i := range op.commands {
		if once && (i == 0 || transaction == nil) {
			op.ids = append(op.ids, s.requestID())
		}
	}
	return op
}

// readAll reads all that there is to know of the given keys, or of every key.
func (s *session) readAll(names ...string) (op operation) {
	if names == nil {
		names = slices.Concat(sessionKeys, collectionKeys)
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
func (s *session) read(n *Node, op operation) {
	floor := s.floor
	s.await(n.submit(s.group, op.request(s.cluster), op.words()), func(call *Call) {
		if !call.answered() {
			return
		}
		var wanted []string
		for i := floor; i < len(s.states); i++ {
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

func (s *session) countChecked(op operation) {
	for _, args := range op.commands {
		s.Checked[strings.ToLower(args[0])]++
	}
	s.Checked["once"] += len(op.ids)
	if op.transaction != nil {
		s.Checked["exec"]++
	} else if op.inArray() {
		s.Checked["pipeline"]++
	}
}

func (s *session) latest() model { return s.states[len(s.states)-1] }

// watchAndWrite sometimes writes between WATCH and EXEC. If that changes the key, EXEC
// must abort. It must not if nothing was written and the key exists.
func (s *session) watchAndWrite() {
	c, name := s.cluster, pick(s.cluster.random, sessionKeys...)
	before, _ := s.latest().run(c, s.readAll(name))
	s.writing = true
	s.watch(s.group, s.prefix+name, func(transaction *kv.Transaction) {
		s.writing = false
		switch absent := strings.HasSuffix(before, ":-2\r\n"); {
		case transaction == nil:
		case c.chance(0.5):
			s.write(s.drawWrite(transaction), absent, func() {})
		default:
			s.write(s.drawWrite(nil), false, func() {
				op := s.drawWrite(transaction)
				if after, _ := s.latest().run(c, s.readAll(name)); after == before {
					s.write(op, true, func() {})
				} else {
					s.begin(&sessionWrite{operation: op, want: aborted}, s.latest(), func() { s.Checked["watch"]++ })
				}
			})
		}
	})
}

func (s *session) write(op operation, mayAbort bool, then func()) {
	want, after := s.latest().run(s.cluster, op)
	s.begin(&sessionWrite{operation: op, want: want, mayAbort: mayAbort}, after, then)
}

// begin sends a write that leads to the given state, and calls then once it is answered.
func (s *session) begin(w *sessionWrite, after model, then func()) {
	if !s.stopped {
		w.prepared, s.states, s.writing = w.request(s.cluster), append(s.states, after), true
		s.attempt(w, then)
	}
}

func (s *session) attempt(w *sessionWrite, then func()) {
	const maxAttempts = 4
	w.attempts++
	s.await(s.anyNode().submit(s.group, w.prepared, w.words()), func(call *Call) {
		switch w.inDoubt = w.inDoubt || call.InDoubt(); {
		case call.answered():
			s.finish(w, call)
			then()
		case w.ids != nil && w.attempts < maxAttempts && !s.stopped:
			s.attempt(w, then)
		case w.inDoubt:
			s.inDoubt = true
		default:
			s.takeBack(call)
		}
	})
}

// finish follows the answer with the reads most likely to miss the write.
func (s *session) finish(w *sessionWrite, call *Call) {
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
func (s *session) takeBack(call *Call) {
	s.states, s.writing = s.states[:len(s.states)-1], false
	if s.floor == len(s.states) {
		s.cluster.Failf("%s answered %v with %q, yet a read has seen it applied", call.Node.Name, call, call.Reply)
	}
}

// repeatWrite sends an old write again. If that ran it again, later reads would tell.
func (s *session) repeatWrite(w *sessionWrite) {
	s.await(s.anyNode().submit(s.group, w.prepared, w.words()), func(call *Call) {
		if call.answered() && call.Reply != w.want {
			s.cluster.Failf("%s answered a repeat of %v with %q, and not %q again", call.Node.Name, call, call.Reply, w.want)
		}
	})
}
