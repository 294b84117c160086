package importer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

const (
	workers   = 8
	batchKeys = 500

	// clockSlack is how far apart the two sides may see something expire without counting as unequal.
	clockSlack = 2 * time.Second
)

// A batch holds keys with their values in the source. These are nil if they must be read from a live source.
type batch map[string]*value

// reconcileAll reconciles each key that list submits. A key always goes to the same worker, so it is never
// in two writes at once.
func (im *importer) reconcileAll(ctx context.Context, list func(submit func(string, *value) error) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var queues [workers]chan batch
	var filling [workers]batch
	for i := range queues {
		queues[i], filling[i] = make(chan batch, 1), batch{}
		group.Go(func() error {
			for b := range queues[i] {
				if err := im.reconcile(ctx, b); err != nil {
					return err
				}
			}
			return nil
		})
	}
	flush := func(i int) {
		select {
		case queues[i] <- filling[i]:
		case <-ctx.Done():
		}
		filling[i] = batch{}
	}
	group.Go(func() error {
		err := list(func(key string, want *value) error {
			i := int(xxhash.Sum64String(key) % workers)
			if filling[i][key] = want; len(filling[i]) == batchKeys {
				flush(i)
			}
			return ctx.Err()
		})
		for i := range queues {
			if err == nil && len(filling[i]) > 0 {
				flush(i)
				err = ctx.Err()
			}
			close(queues[i])
		}
		return err
	})
	return group.Wait()
}

// reconcile makes a batch of keys in the target what they are in the source.
func (im *importer) reconcile(ctx context.Context, b batch) error {
	keys := slices.Collect(maps.Keys(b))
	if im.source != nil {
		wanted, err := im.source.read(ctx, keys)
		if err != nil {
			return err
		}
		for i, key := range keys {
			b[key] = wanted[i]
		}
	}
	held, err := im.target.read(ctx, keys)
	if err != nil {
		return err
	}
	var rewrites []*rewrite
	for i, key := range keys {
		if w, err := im.plan(key, held[i], b[key]); err != nil {
			return err
		} else if w != nil {
			rewrites = append(rewrites, w)
		}
	}
	defer im.report.compared.Add(int64(len(keys)))
	if len(rewrites) == 0 {
		return nil
	}
	// An interrupt lets these writes end, so that it leaves no key half written.
	return im.apply(context.WithoutCancel(ctx), rewrites)
}

// plan decides what to do with one key, if anything.
func (im *importer) plan(key string, have, want *value) (*rewrite, error) {
	if want.kind == "stream" {
		im.streams.Store(key, true)
	}
	obstacle := want.obstacle(key)
	if obstacle != "" {
		defer im.report.keyProblem(key, obstacle)
		want = new(value) // an earlier copy of it would be stale
	}
	soon := time.Now().Add(clockSlack).UnixMilli()
	equal := have.digest() == want.digest()
	settled := equal || have.digestAt(soon) == want.digestAt(soon)
	if im.VerifyOnly {
		if !settled && have.absent() {
			im.report.keyProblem(key, "the target lacks it")
		} else if !settled {
			im.report.keyProblem(key, "the target has another value or deadline")
		}
		return nil, nil
	}
	switch {
	case equal && (want.absent() || im.ledger.isOpen(key)):
		return &rewrite{key: key, want: want}, nil // only the ledger may be behind
	case equal:
		return nil, nil
	case !have.absent():
		if owned, err := im.ledger.owns(key, have); err != nil {
			return nil, err
		} else if owned {
			break
		}
		if !want.absent() {
			im.report.keyProblem(key, "the target has a value that this import did not write, which was left as it is")
		}
		return nil, nil
	}
	return &rewrite{key: key, want: want, commands: changes(key, have, want), settled: settled}, nil
}

func (im *importer) apply(ctx context.Context, rewrites []*rewrite) error {
	writes := slices.DeleteFunc(slices.Clone(rewrites), func(w *rewrite) bool { return len(w.commands) == 0 })
	if err := im.ledger.begin(writes); err != nil {
		return err
	}
	if err := im.target.write(ctx, writes); err != nil {
		return err
	}
	if err := im.readBackStreams(ctx, writes); err != nil {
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
			im.report.unequal.Add(1)
		}
	}
	return im.ledger.finish(rewrites)
}

// readBackStreams lets the ledger record streams as the target has them. One that changed while it was read
// may contradict itself, say by a delivery to a consumer that it does not list, and the target mends that.
func (im *importer) readBackStreams(ctx context.Context, writes []*rewrite) error {
	var streams []*rewrite
	var keys []string
	for _, w := range writes {
		if w.want.kind == "stream" {
			streams, keys = append(streams, w), append(keys, w.key)
		}
	}
	values, err := im.target.read(ctx, keys)
	for i, v := range values {
		streams[i].want = v
	}
	return err
}
