package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"
)

// Options describe an import.
type Options struct {
	Source     Endpoint // unless there are Files
	Files      []string // RDB files
	Target     Endpoint
	State      string // the ledger's directory
	Follow     bool   // follow the source until the context ends, and then finish
	VerifyOnly bool   // compare, and write nothing
	Out        io.Writer
}

type importer struct {
	Options
	source  *source // nil for files
	target  server
	ledger  *ledger // nil with VerifyOnly
	report  *report
	streams sync.Map // the keys that have held streams
	inFiles int64    // how many keys the files have
}

// Run carries out an import. It succeeds only if a whole pass found all of the source's data in the target.
func Run(ctx context.Context, o Options) (err error) {
	im := &importer{
		Options: o,
		target:  server{o.Target.connect(), "target"},
		report:  &report{out: o.Out, began: time.Now(), phase: "starting", problems: map[string]string{}},
	}
	defer im.target.Close()
	if err := im.checkTarget(ctx); err != nil {
		return im.target.blame(err)
	}
	origin := "RDB files"
	if len(o.Files) == 0 {
		if im.source, err = openSource(ctx, o.Source); err != nil {
			return err
		}
		defer im.source.Close()
		origin = o.Source.Addresses[0]
	} else if im.inFiles, err = checkFiles(ctx, o.Files, im.report); err != nil {
		return err
	}
	if !o.VerifyOnly {
		if im.ledger, err = openLedger(o.State, origin); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, im.ledger.db.Close()) }()
	}

	ticking, stop := context.WithCancel(context.Background())
	var ticker sync.WaitGroup
	ticker.Go(func() {
		for sleep(ticking, 2*time.Second) == nil {
			im.report.progress()
		}
	})
	err = im.run(ctx)
	stop()
	ticker.Wait()

	switch problems := im.report.list(); {
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted before the end; run the same command to resume")
	case err != nil:
		return err
	case problems > 0:
		return fmt.Errorf("%d not copied, as listed; all other keys are verified", problems)
	}
	im.report.say("Verified: the target has every key of the source.")
	return nil
}

// checkTarget makes sure that the target is Holdfast, so that swapped addresses cannot write to a Redis.
func (im *importer) checkTarget(ctx context.Context) error {
	known, err := im.target.Do(ctx, "COMMAND", "INFO", "ONCE").Slice()
	if err == nil && at(known, 0) == nil {
		return errors.New("it is not a Holdfast node")
	}
	return err
}

func (im *importer) run(ctx context.Context) (err error) {
	switch {
	case im.VerifyOnly:
		return im.pass(ctx, "verifying")
	case im.Follow:
		err = im.follow(ctx)
		ctx = context.WithoutCancel(ctx)
	default:
		err = im.pass(ctx, "copying")
	}
	if err != nil {
		return err
	}
	for range 3 {
		if err := im.pass(ctx, "verifying"); err != nil || im.report.unequal.Load() == 0 {
			return err
		}
	}
	return fmt.Errorf("not verified: %d keys changed during the last pass; resume with --follow, and stop the source's writers before you end it", im.report.unequal.Load())
}

// pass reconciles every key of the source, and every key that was copied from a live source and has left it.
func (im *importer) pass(ctx context.Context, phase string) error {
	im.report.enter(phase)
	im.report.forgetProblems()
	im.report.expected.Store(im.inFiles)
	defer im.report.progress()
	return im.reconcileAll(ctx, func(submit func(string, *value) error) error {
		if im.source == nil {
			return readFiles(im.Files, im.report, submit)
		}
		if err := im.source.survey(ctx, im.report); err != nil {
			return err
		}
		if im.ledger != nil {
			if err := im.ledger.scan(func(keys []string) error { return im.submitDeleted(ctx, keys, submit) }); err != nil {
				return err
			}
		}
		return im.source.scan(ctx, func(keys []string) error { return submitEach(keys, submit) })
	})
}

func submitEach(keys []string, submit func(string, *value) error) error {
	for _, key := range keys {
		if err := submit(key, nil); err != nil {
			return err
		}
	}
	return nil
}

func (im *importer) submitDeleted(ctx context.Context, keys []string, submit func(string, *value) error) error {
	units := make([][]command, len(keys))
	for i, key := range keys {
		units[i] = []command{{"TYPE", key}}
	}
	kinds, err := im.source.exchange(ctx, units)
	for i, kind := range kinds {
		if err == nil && (kind.Err() != nil || kind.Val() == "none") {
			im.report.expected.Add(1)
			err = submit(keys[i], nil)
		}
	}
	return err
}

var errFeedBroken = errors.New("the source was flushed, lost a connection or moved slots")

// follow copies the source and then its changes, until ctx ends. It begins again whenever it may have missed some.
func (im *importer) follow(ctx context.Context) error {
	var lastFollowed time.Time
	for {
		f, err := im.source.subscribe(ctx)
		if err == nil {
			if err = im.pass(ctx, "copying"); err == nil {
				err = im.followFeed(ctx, f)
				lastFollowed = time.Now()
			}
			f.close()
		}
		if err == nil || !passing(err) || time.Since(lastFollowed) > patience {
			return err
		}
		im.report.say("Comparing every key again: %v.", err)
		if sleep(ctx, time.Second) != nil {
			return nil // the passes that verify make up for what was missed
		}
	}
}

func (im *importer) followFeed(ctx context.Context, f *feed) error {
	im.report.list()
	im.report.enter("following")
	im.report.say("Following changes. To switch: stop the source's writers, press Ctrl-C once, and wait for the result.")
	work := context.WithoutCancel(ctx)
	for last := false; !last; {
		last = sleep(ctx, 100*time.Millisecond) != nil
		primaries, err := im.source.primaries(work)
		if err != nil {
			return err
		} else if f.broken.Load() || !maps.Equal(primaries, f.primaries) {
			return errFeedBroken
		}
		keys := f.take()
		if last {
			for key := range im.streams.Range { // for their consumer groups
				keys = append(keys, text(key))
			}
		}
		im.report.expected.Add(int64(len(keys)))
		if err := im.reconcileAll(work, func(submit func(string, *value) error) error { return submitEach(keys, submit) }); err != nil {
			return err
		}
	}
	return nil
}
