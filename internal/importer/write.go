package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

// A key of the target changes only by one transaction, under a WATCH that was answered before the key was last
// compared. So a write can undo no other client's, however late it arrives. A value that does not fit in one
// transaction is first built under a scratch key, and the transaction renames it.

const (
	// A command, and then a transaction, is closed once it has this much.
	fullArguments = 600
	fullBytes     = 256 << 10

	// patchTransactions is how many times as much may go into one that edits a key, which spares building it anew.
	patchTransactions = 8

	// writers is how many transactions a worker has in flight. Each takes a connection, since it watches one slot.
	writers = 8
)

// A load is the size of some commands.
type load struct{ arguments, bytes int }

func (l *load) add(c command) { l.arguments, l.bytes = l.arguments+len(c), l.bytes+sizeOf(c) }

func (l *load) fills(transactions int) bool {
	return l.arguments >= transactions*fullArguments || l.bytes >= transactions*fullBytes
}

// A transaction has all the commands of one or more keys of a slot.
type transaction struct {
	load
	intent
	rewrites []*rewrite
	fault    error // a passing one, after which it may or may not have run
}

// write makes one attempt at each rewrite, and marks those that were applied or refused. It gives one of the
// passing faults that it met. Unless it fails, nothing that it sent can take effect afterwards.
func (im *importer) write(ctx context.Context, rewrites []*rewrite) (fault, err error) {
	if err := sideBySide(rewrites, func(w *rewrite) error { return im.prepare(ctx, w) }); err != nil {
		return nil, err
	}
	transactions := gather(rewrites)
	if err := im.ledger.begin(transactions); err != nil {
		return nil, err
	}
	if err := sideBySide(transactions, func(t *transaction) error { return im.commit(ctx, t) }); err != nil {
		return nil, err
	}
	for _, t := range transactions {
		fault = cmp.Or(fault, t.fault)
	}
	return fault, im.ledger.finish(transactions)
}

func sideBySide[T any](all []T, work func(T) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(writers)
	for _, each := range all {
		if failed.Err() == nil {
			group.Go(func() error { return work(each) })
		}
	}
	return group.Wait()
}

// prepare works out the commands of a key's transaction.
func (im *importer) prepare(ctx context.Context, w *rewrite) error {
	if err := im.forgetSpentScratch(ctx, w); err != nil {
		return err
	}
	if !w.bulky {
		var size load
		room := patchTransactions
		if w.have.absent() {
			room = 1
		}
		w.commands = nil
		changes(w.key, w.have, w.want, func(c command) {
			if w.bulky = size.fills(room); !w.bulky {
				size.add(c)
				w.commands = append(w.commands, c)
			}
		})
	}
	if err := cmp.Or(w.want.failure(), w.have.failure()); err != nil || !w.bulky || w.scratch != "" {
		return err
	}
	return im.build(ctx, w)
}

// gather puts rewrites, which are in order of slot, into transactions.
func gather(rewrites []*rewrite) (transactions []*transaction) {
	var open *transaction
	for _, w := range rewrites {
		if w.refusal != nil {
			continue
		}
		if open == nil || open.fills(1) || w.alone || open.rewrites[0].alone || open.rewrites[0].slot != w.slot {
			open = &transaction{intent: newIntent(scratchKey(w.slot))}
			transactions = append(transactions, open)
		}
		open.rewrites = append(open.rewrites, w)
		for _, c := range w.commands {
			open.add(c)
		}
	}
	return transactions
}

// underID makes commands into a transaction that runs at most once.
func underID(id string, commands []command) []command {
	return slices.Concat([]command{{"MULTI"}, append(command{"ONCE", id}, commands[0]...)}, commands[1:], []command{{"EXEC"}})
}

func (im *importer) commit(ctx context.Context, t *transaction) error {
	conn := im.watchers.Conn()
	defer conn.Close()
	ask := func(commands ...command) *redis.Cmd {
		return send(ctx, conn.Pipeline(), []int{0}, func(int) []command { return commands })[0]
	}
	watch := command{"WATCH"}
	for _, w := range t.rewrites {
		watch = append(watch, w.key)
	}
	if err := ask(command{"UNWATCH"}, watch).Err(); err != nil {
		return im.failed(ctx, t, err)
	}
	ready, err := im.target.unchanged(ctx, t.rewrites)
	if err != nil || len(ready) == 0 {
		return err
	}
	var commands []command
	for _, w := range ready {
		commands = append(commands, w.commands...)
	}
	replies, err := ask(underID(t.id, commands)...).Slice()
	if err != nil {
		return im.failed(ctx, t, err)
	}
	for _, w := range ready {
		w.takeReplies(replies[:len(w.commands)], im.report)
		replies = replies[len(w.commands):]
	}
	return nil
}

// failed deals with a transaction that is not known to have run.
func (im *importer) failed(ctx context.Context, t *transaction, err error) error {
	switch {
	case errors.Is(err, redis.Nil), !passing(err) && hasCode(err, "ERR"):
		t.notRun(err)
	case passing(err), hasCode(err, "EXECABORT"):
		t.fault = err
		return im.target.revoke(ctx, t.intent)
	default:
		return im.target.blame(err)
	}
	return nil
}

// unchanged reads keys again, and gives the rewrites whose commands still suit them.
func (s *server) unchanged(ctx context.Context, rewrites []*rewrite) (same []*rewrite, _ error) {
	again := make([]*rewrite, len(rewrites))
	for i, w := range rewrites {
		again[i] = &rewrite{task: w.task, have: w.guess()}
	}
	err := s.askEach(ctx, again, held, keyReader.read)
	for i, w := range rewrites {
		now := again[i].have
		if now.unread == nil && now.digest() == w.have.digest() {
			same = append(same, w)
		}
		err = cmp.Or(err, now.failure())
		now.discard()
	}
	return same, err
}

// notRun deals with an abort, or with a refusal of the whole transaction.
func (t *transaction) notRun(why error) {
	for _, w := range t.rewrites {
		switch {
		case len(t.rewrites) > 1, errors.Is(why, redis.Nil):
			w.alone = true // any of the keys may be the cause
		case !w.bulky && !w.want.absent():
			w.bulky = true // it may have been too much work
		default:
			w.refusal = why
		}
	}
}

// takeReplies takes the key's share of the reply to a transaction that ran.
func (w *rewrite) takeReplies(replies []any, report *report) {
	w.refusal = firstError(replies)
	if w.bulky && hasCode(w.refusal, "ERR no such key") && w.want.digestAt(time.Now().Add(clockSlack).UnixMilli()) == 0 {
		w.refusal = nil // all that was built has expired
	}
	if w.applied = w.refusal == nil; !w.applied {
		report.say("The target refused a part of key %q, and may hold the rest: %v.", w.key, w.refusal)
	}
}

func firstError(replies []any) error {
	for _, reply := range replies {
		if err, failed := reply.(error); failed {
			return err
		}
	}
	return nil
}
