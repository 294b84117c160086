package importer

import (
	"cmp"
	"context"
	"slices"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
)

// A command, and then a transaction, is closed once it has this much. Twice as much is within the target's limits.
const (
	fullArguments = 600
	fullBytes     = 256 << 10
)

// write carries out rewrites. The commands for a large value are sent as they are made.
func (s *server) write(ctx context.Context, rewrites []*rewrite) (err error) {
	for _, w := range rewrites {
		var unsent load
		large := w.want.large() || w.have.large()
		changes(w.key, w.have, w.want, func(c command) {
			if err != nil || w.refusal != nil {
				return
			}
			w.commands = append(w.commands, c)
			if unsent.add(c); large && unsent.full() {
				unsent, err = load{}, s.sendCommands(ctx, []*rewrite{w})
			}
		})
		if err = cmp.Or(err, w.want.failure(), w.have.failure()); err != nil {
			return err
		}
	}
	return s.sendCommands(ctx, rewrites)
}

// A load is the size of some commands.
type load struct{ arguments, bytes int }

func (l *load) add(c command) { l.arguments, l.bytes = l.arguments+len(c), l.bytes+sizeOf(c) }
func (l *load) full() bool    { return l.arguments >= fullArguments || l.bytes >= fullBytes }

// A transaction has the next commands of one or more keys of a slot, under one request ID.
type transaction struct {
	load
	id       string
	rewrites []*rewrite
	counts   []int // of each one's commands
}

func (t *transaction) take(w *rewrite) {
	count := 0
	for ; count < len(w.commands) && !t.full(); count++ {
		t.add(w.commands[count])
	}
	t.rewrites, t.counts = append(t.rewrites, w), append(t.counts, count)
}

func (t *transaction) commands() []command {
	commands := []command{{"MULTI"}}
	for i, w := range t.rewrites {
		commands = append(commands, w.commands[:t.counts[i]]...)
	}
	commands[1] = append(command{"ONCE", t.id}, commands[1]...)
	if len(commands) == 2 {
		return commands[1:]
	}
	return append(commands, command{"EXEC"})
}

// sendCommands works on keys side by side. Each has one transaction in flight, so a retry cannot reorder them.
func (s *server) sendCommands(ctx context.Context, rewrites []*rewrite) error {
	for open := slices.Clone(rewrites); ; {
		if open = slices.DeleteFunc(open, func(w *rewrite) bool { return len(w.commands) == 0 }); len(open) == 0 {
			return nil
		}
		var round []*transaction
		for i, w := range open {
			if i == 0 || w.slot != open[i-1].slot || w.alone || open[i-1].alone || round[len(round)-1].full() {
				round = append(round, &transaction{id: uuid.Must(uuid.NewV7()).String()})
			}
			round[len(round)-1].take(w)
		}
		outcomes, err := s.exchange(ctx, len(round), func(i int) []command { return round[i].commands() })
		if err != nil {
			return err
		}
		for i, t := range round {
			if err := t.settle(outcomes[i]); err != nil {
				return s.blame(err)
			}
		}
	}
}

// settle gives each key its share of the transaction's outcome.
func (t *transaction) settle(outcome *redis.Cmd) error {
	replies := array(outcome.Val())
	for i, w := range t.rewrites {
		refusal := failure(outcome)
		if refusal != nil && len(t.rewrites) > 1 {
			w.alone = true // nothing was applied, and any of the keys may be the cause
			continue
		}
		own := replies[:min(t.counts[i], len(replies))]
		replies, w.commands = replies[len(own):], w.commands[t.counts[i]:]
		for _, reply := range own {
			if err, failed := reply.(error); failed && refusal == nil {
				refusal = err
			}
		}
		switch {
		case refusal == nil:
		case w.refusal != nil:
			return refusal
		case hasCode(refusal, "WRONGTYPE"): // another client has just taken the key
			w.refusal, w.commands = refusal, nil
		default: // no part of the value is left behind
			w.refusal, w.commands = refusal, []command{{"DEL", w.key}}
		}
	}
	return nil
}
