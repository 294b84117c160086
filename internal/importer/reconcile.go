package importer

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// clockSlack is how far apart the two sides may see something expire without counting as unequal.
	clockSlack = 2 * time.Second

	// shareBytes is roughly how much of each side's data a worker holds at a time.
	shareBytes = 1 << 20
)

// A rewrite is the work on one key.
type rewrite struct {
	task
	have     *value    // its value in the target
	settled  bool      // the two sides differ only in what is about to expire
	dropped  bool      // the target lacks it since the source deleted it, or had it expire
	commands []command // those of its transaction
	alone    bool      // it shares no transaction with other keys
	bulky    bool      // its changes do not fit in one transaction
	scratch  string    // where its value has been built, if it is bulky
	attempts int       // those that met no fault, and yet were not applied
	tried    bool      // a write of it may have been applied
	applied  bool
	refusal  error
}

// guess gives a value into which to read the target's again.
func (w *rewrite) guess() *value {
	return &value{kind: cmp.Or(w.have.kind, w.want.kind), estimate: max(w.have.weight(), w.want.weight())}
}

func wanted(w *rewrite) *value { return w.want }
func held(w *rewrite) *value   { return w.have }

// reconcile makes a batch of keys in the target what they are in the source.
func (im *importer) reconcile(ctx context.Context, batch []task) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	rest, err := im.inspect(ctx, batch)
	for len(rest) > 0 && err == nil {
		count := 0
		for size := 0; count < len(rest) && size < shareBytes; count++ {
			size += max(rest[count].want.weight(), rest[count].have.weight())
		}
		err = im.reconcileShare(ctx, rest[:count])
		for _, w := range rest[:count] {
			w.want.discard()
			w.have.discard()
			w.commands = nil // even an empty slice would keep those that were sent in memory
		}
		rest = rest[count:]
	}
	return err
}

// inspect learns the keys' types and sizes. It takes the target's for the same as the source's, where there are any.
func (im *importer) inspect(ctx context.Context, batch []task) ([]*rewrite, error) {
	rewrites := make([]*rewrite, len(batch))
	for i, t := range batch {
		if rewrites[i] = (&rewrite{task: t, have: new(value)}); t.want == nil {
			rewrites[i].want = new(value)
		}
	}
	if im.source != nil {
		if err := im.source.askEach(ctx, rewrites, wanted, keyReader.inspect); err != nil {
			return nil, err
		}
	}
	var unknown []*rewrite
	for _, w := range rewrites {
		switch {
		case len(w.key) > maxKey:
		case w.want.absent() || w.want.obstacle(w.key) != "":
			unknown = append(unknown, w)
		default:
			w.have.kind, w.have.estimate = w.want.kind, w.want.weight()
		}
	}
	return rewrites, im.target.askEach(ctx, unknown, held, keyReader.inspect)
}

func (im *importer) reconcileShare(ctx context.Context, share []*rewrite) error {
	if im.source != nil {
		if err := im.source.read(ctx, share); err != nil {
			return err
		}
	}
	defer im.report.compared.Add(int64(len(share)))
	writes, err := im.compare(ctx, share)
	if err != nil {
		return err
	}
	if im.source != nil {
		if err := im.source.confirmHistory(ctx, writes); err != nil {
			return err
		}
	}
	// An interrupt lets these writes end, so that it leaves none in flight.
	ctx = context.WithoutCancel(ctx)
	if err := im.apply(ctx, slices.Clone(writes)); err != nil {
		return err
	}
	built := slices.DeleteFunc(writes, func(w *rewrite) bool { return w.scratch == "" })
	return sideBySide(built, func(w *rewrite) error { return im.dropScratch(ctx, w.scratch) })
}

// compare reads keys from the target, and gives those that are to be written.
func (im *importer) compare(ctx context.Context, rewrites []*rewrite) (writes []*rewrite, _ error) {
	if err := im.target.askEach(ctx, rewrites, held, keyReader.read); err != nil {
		return nil, err
	}
	for _, w := range rewrites {
		if im.source != nil && im.source.holdfast || im.differences != nil {
			if err := w.alignDeadlines(im.target.spillDir); err != nil {
				return nil, err
			}
		}
		write, err := im.plan(w)
		if err = cmp.Or(err, w.want.failure(), w.have.failure()); err != nil {
			return nil, err
		}
		if write {
			writes = append(writes, w)
		}
	}
	return writes, nil
}

// apply writes keys. One that has changed in the target meanwhile, or whose write is in doubt, is compared again.
func (im *importer) apply(ctx context.Context, writes []*rewrite) error {
	for progressed, pause := time.Now(), time.Duration(0); len(writes) > 0; {
		fault, err := im.write(ctx, writes)
		if err != nil {
			return err
		}
		before := len(writes)
		if writes = slices.DeleteFunc(writes, im.reportOutcome); len(writes) < before || fault == nil || pause == 0 {
			progressed, pause = time.Now(), 0
		}
		if fault != nil {
			pause = min(2*pause+10*time.Millisecond, time.Second)
			if err := im.target.waitOut(ctx, fault, progressed, pause); err != nil {
				return err
			}
		}
		for _, w := range writes {
			if w.tried = true; fault == nil {
				w.attempts++
			}
			again := w.guess()
			w.have.discard()
			w.have = again
		}
		if writes, err = im.compare(ctx, writes); err != nil {
			return err
		}
	}
	return nil
}

// reportOutcome says whether a key's write has one.
func (im *importer) reportOutcome(w *rewrite) bool {
	switch {
	case w.refusal != nil:
		im.report.keyProblem(w.key, "the target refused it: "+w.refusal.Error())
	case !w.applied:
		return false
	case w.want.absent():
		im.report.deleted.Add(1)
	default:
		im.report.written.Add(1)
	}
	if w.applied && !w.settled {
		im.report.differed(w.key)
	}
	return true
}
