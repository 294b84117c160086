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
	commands []command // those not yet sent
	alone    bool      // it shares no transaction with other keys
	refusal  error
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
		if err := im.source.askEach(ctx, share, wanted, keyReader.read); err != nil {
			return err
		}
	}
	if err := im.target.askEach(ctx, share, held, keyReader.read); err != nil {
		return err
	}
	var writes, records []*rewrite
	soon := time.Now().Add(clockSlack).UnixMilli()
	for _, w := range share {
		step, err := im.plan(w, soon)
		if err = cmp.Or(err, w.want.failure(), w.have.failure()); err != nil {
			return err
		}
		if step == writeKey {
			writes = append(writes, w)
		}
		if step != leaveKey {
			records = append(records, w)
		}
	}
	defer im.report.compared.Add(int64(len(share)))
	if len(records) == 0 {
		return nil
	}
	// An interrupt lets these writes end, so that it leaves no key half written.
	if err := im.apply(context.WithoutCancel(ctx), writes); err != nil {
		im.ledger.abandon(writes)
		return err
	}
	return im.ledger.finish(records)
}

// A step is what a key needs.
type step int

const (
	leaveKey  step = iota
	recordKey      // only the ledger may be behind
	writeKey
)

func (im *importer) plan(w *rewrite, soon int64) (step, error) {
	key, have, want := w.key, w.have, w.want
	if im.Follow && want.stream != nil {
		im.streams.Store(key, true)
	} else if have.stream != nil {
		im.streams.Delete(key)
	}
	if obstacle := want.obstacle(key); obstacle != "" {
		defer im.report.keyProblem(key, obstacle)
		want.discard() // an earlier copy of it would be stale
	}
	want.admitDeletions()
	equal := have.digest() == want.digest()
	w.settled = equal || have.digestAt(soon) == want.digestAt(soon)
	switch {
	case im.VerifyOnly && w.settled:
	case im.VerifyOnly && have.absent():
		im.report.keyProblem(key, "the target lacks it")
	case im.VerifyOnly:
		im.report.keyProblem(key, "the target has another value or deadline")
	case equal && (want.absent() || im.ledger.isOpen(key)):
		return recordKey, nil
	case equal:
	case have.absent():
		return writeKey, nil
	default:
		if owned, err := im.ledger.owns(key, have); owned || err != nil {
			return writeKey, err
		}
		if !want.absent() {
			im.report.keyProblem(key, "the target has a value that this import did not write, which was left as it is")
		}
	}
	return leaveKey, nil
}

func (im *importer) apply(ctx context.Context, writes []*rewrite) error {
	if err := im.ledger.begin(writes); err != nil {
		return err
	}
	if err := im.target.write(ctx, writes); err != nil {
		return err
	}
	for _, w := range writes {
		switch {
		case w.refusal != nil:
			im.report.keyProblem(w.key, "the target refused it: "+w.refusal.Error())
		case w.want.absent():
			im.report.deleted.Add(1)
		default:
			im.report.written.Add(1)
		}
		if w.refusal == nil && !w.settled {
			im.report.differed(w.key)
		}
	}
	return im.readBackStreams(ctx, writes)
}

// readBackStreams lets the ledger record streams as the target has them. One that changed while it was read
// may contradict itself, say by entries beyond its last ID, and the target mends that.
func (im *importer) readBackStreams(ctx context.Context, writes []*rewrite) error {
	streams := slices.DeleteFunc(slices.Clone(writes), func(w *rewrite) bool { return w.want.stream == nil })
	for _, w := range streams {
		w.have.discard()
		w.have.kind, w.have.estimate = "stream", w.want.weight()
		w.want, w.have = w.have, w.want
	}
	err := im.target.askEach(ctx, streams, wanted, keyReader.read)
	for _, w := range streams {
		err = cmp.Or(err, w.want.failure())
	}
	return err
}
