package importer

import (
	"cmp"
	"context"
	"strconv"
	"sync"

	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/requestid"
)

// An intent is in the ledger for as long as a transaction may be on its way to the target. The network can deliver
// one after the process that sent it has died, so the next run must be able to revoke it.
type intent struct {
	id      string // the transaction's request ID
	scratch string // a key of its slot that only the import uses; it may hold a value that is being built
}

func newIntent(scratch string) intent { return intent{requestid.New(), scratch} }

// slotTags has a hash tag for each slot.
var slotTags = sync.OnceValue(func() []string {
	tags := make([]string, slotCount)
	for number, found := 0, 0; found < slotCount; number++ {
		tag := strconv.Itoa(number)
		if slot := cluster.Slot([]byte(tag)); tags[slot] == "" {
			tags[slot] = tag
			found++
		}
	}
	return tags
})

func scratchKey(slot int) string {
	return "holdfast-import:{" + slotTags()[slot] + "}" + uuid.NewString()
}

// revoke makes sure that a transaction has either run or never will, by spending its ID on a harmless write.
func (s *server) revoke(ctx context.Context, i intent) error {
	err := s.do(ctx, command{"ONCE", i.id, "DEL", i.scratch})
	if hasCode(err, "EXPIRED", "ERR request ID was already used") {
		return nil
	}
	return err
}

// do sends a command that is safe to repeat.
func (s *server) do(ctx context.Context, c command) error {
	outcomes, err := s.exchange(ctx, 1, func(int) []command { return []command{c} })
	if err != nil {
		return err
	}
	return s.blame(failure(outcomes[0]))
}

// revokeEarlierWrites deals with all that an earlier run left in flight. It precedes every comparison.
func (im *importer) revokeEarlierWrites(ctx context.Context) error {
	intents, err := im.ledger.intents()
	if err != nil {
		return err
	}
	return sideBySide(intents, func(i intent) error {
		if err := im.target.revoke(ctx, i); err != nil {
			return err
		}
		return im.dropScratch(ctx, i.scratch)
	})
}

func (im *importer) dropScratch(ctx context.Context, scratch string) error {
	if err := im.target.do(ctx, command{"DEL", scratch}); err != nil {
		return err
	}
	return im.ledger.dropIntent(scratch)
}

// forgetSpentScratch has a key's write worked out anew if its scratch key is gone, as after a rename whose reply
// was lost. That attempt has been revoked, so a scratch key that is still there will stay.
func (im *importer) forgetSpentScratch(ctx context.Context, w *rewrite) error {
	if w.scratch == "" {
		return nil
	}
	gone, err := im.target.lacks(ctx, []string{w.scratch})
	if err != nil || len(gone) == 0 {
		return err
	}
	w.scratch, w.bulky = "", false
	return im.ledger.dropIntent(gone[0])
}

// build writes the wanted value under a scratch key, and leaves the commands that put it in place.
func (im *importer) build(ctx context.Context, w *rewrite) (err error) {
	w.scratch = scratchKey(w.slot)
	var unsent []command
	var size load
	flush := func() {
		if err == nil && w.refusal == nil && len(unsent) > 0 {
			w.refusal, err = im.addToScratch(ctx, newIntent(w.scratch), unsent)
		}
		unsent, size = nil, load{}
	}
	changes(w.scratch, new(value), w.want, func(c command) {
		unsent = append(unsent, c)
		if size.add(c); size.fills(1) {
			flush()
		}
	})
	flush()
	w.commands = []command{{"DEL", w.key}, {"RENAME", w.scratch, w.key}}
	return cmp.Or(err, w.want.failure())
}

func (im *importer) addToScratch(ctx context.Context, i intent, commands []command) (refusal, err error) {
	if err := im.ledger.setIntent(i); err != nil {
		return nil, err
	}
	outcomes, err := im.target.exchange(ctx, 1, func(int) []command { return underID(i.id, commands) })
	if err != nil {
		return nil, err
	}
	return cmp.Or(failure(outcomes[0]), firstError(array(outcomes[0].Val()))), nil
}
