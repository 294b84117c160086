package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// Options describe an import.
type Options struct {
	Source     Endpoint // unless there are Files
	Files      []string // RDB files
	Database   *uint16  // the one to copy; if nil, it is 0 and any other is a problem
	Target     Endpoint
	State      string // the ledger's directory
	NewSource  bool   // resume although the source has another address, or may have lost data
	Follow     bool   // follow the source until the context ends, and then finish
	VerifyOnly bool   // compare, and write nothing
	Out        io.Writer
}

type importer struct {
	Options
	source      *source    // nil for files
	files       []*rdbFile // nil for a live source
	target      *server
	watchers    *redis.Client // more connections to the target, which are kept apart since they may hold old watches
	ledger      *ledger       // nil with VerifyOnly
	audit       *audit        // while it is set, keys are counted there, and none is written
	differences *differences  // set for an Overwriting
	report      *report
	streams     sync.Map // their names, while following, since changes to consumer groups are not announced
	total       int64    // how many keys the files have, or the last pass found
	setbacks    int      // in a row
}

// Run carries out an import. It succeeds only if a whole pass found all of the source's data in the target.
func Run(ctx context.Context, o Options) error {
	im := &importer{Options: o, report: &report{out: o.Out, began: time.Now(), phase: "starting", problems: map[string]string{}}}
	ticking, stop := context.WithCancel(context.Background())
	var ticker sync.WaitGroup
	ticker.Go(func() {
		for sleep(ticking, 2*time.Second) == nil {
			im.report.progress()
		}
	})
	err := im.open(ctx)
	if err == nil {
		err = im.run(ctx)
	}
	err = errors.Join(err, im.close())
	stop()
	ticker.Wait()

	switch problems := im.report.list(); {
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted before the end; run the same command to resume")
	case err != nil:
		return err
	case im.report.hasDoubts():
		return errors.New("not verified: the source may hold more than was copied, since the import does not understand all of it, as listed")
	case problems > 0:
		return fmt.Errorf("%d not copied, as listed; all other keys are verified", problems)
	}
	im.report.say("Verified: the target has every key of the source (%d).", im.total)
	return nil
}

func (im *importer) open(ctx context.Context) (err error) {
	spillDir, origin := im.State, "RDB files"
	if im.VerifyOnly {
		spillDir = "" // the system's
	}
	if im.Database != nil {
		im.Source.database = int(*im.Database)
	}
	im.target = &server{UniversalClient: im.Target.connect(), role: "target", holdfast: true, report: im.report, spillDir: spillDir}
	im.watchers = im.Target.connect()
	if err := im.checkTarget(ctx); err != nil {
		return err
	}
	if len(im.Files) > 0 {
		err = im.openFiles(ctx)
	} else {
		origin = im.Source.Addresses[0]
		im.source, err = openSource(ctx, im.Source, &server{role: "source", report: im.report, spillDir: spillDir})
	}
	if im.source != nil {
		if im.source.overrules = im.NewSource; im.source.holdfast && im.Follow {
			return errors.New("the source is Holdfast, which does not announce its changes; stop its writers, and import without --follow")
		}
	}
	if im.Source.database != 0 {
		origin = fmt.Sprintf("database %d of %s", im.Source.database, origin)
	}
	if err != nil || im.VerifyOnly {
		return err
	}
	if im.ledger, err = openLedger(im.State, origin, im.NewSource); err != nil {
		return err
	}
	return im.revokeEarlierWrites(ctx)
}

func (im *importer) close() error {
	_, _ = im.target.Close(), im.watchers.Close() // every write has had its reply, or is in the ledger
	for _, f := range im.files {
		_ = f.file.Close() // it was only read
	}
	if im.source != nil {
		im.source.close()
	}
	if im.ledger == nil {
		return nil
	}
	return im.ledger.db.Close()
}

// checkTarget makes sure that the target is Holdfast, so that swapped addresses cannot write to a Redis,
// and that it has every type.
func (im *importer) checkTarget(ctx context.Context) (err error) {
	var known []any
	for range im.Target.Addresses {
		if known, err = im.target.Do(ctx, "COMMAND", "INFO", "ONCE").Slice(); err == nil || !passing(err) {
			break
		}
	}
	if err != nil {
		return im.target.greetingFailed(err, "--to")
	} else if at(known, 0) == nil {
		return errors.New("the target is not a Holdfast node")
	}
	if err := im.target.LLen(ctx, "").Err(); hasCode(err, "ERR") {
		return fmt.Errorf("the target must be at level 4; finish its upgrade first: %w", err)
	}
	return nil
}

// mostPasses is how often a command goes over the keys again in the hope that they have stopped changing.
const mostPasses = 3

func (im *importer) run(ctx context.Context) (err error) {
	passes := mostPasses
	switch {
	case im.VerifyOnly:
		passes = 1
	case im.Follow:
		err = im.follow(ctx)
		ctx = context.WithoutCancel(ctx)
	case im.source == nil:
		err = im.pass(ctx, "copying", im.submitFiles)
	default:
		err = im.persist(ctx, func(view survey) error { return im.livePass(ctx, "copying", view) })
	}
	if err != nil {
		return err
	}
	var change string
	for range passes {
		if change != "" {
			im.report.say("Verifying again, since %s.", change)
		}
		if change, err = im.verify(ctx); err != nil || change == "" {
			return err
		}
	}
	return fmt.Errorf("not verified: during the last pass, %s; stop the source's writers and run the import again, or use --follow until you can", change)
}

// verify makes a whole pass, and says what changed during it, if anything did.
func (im *importer) verify(ctx context.Context) (change string, err error) {
	const phase = "verifying"
	if im.source == nil {
		err = im.pass(ctx, phase, im.submitFiles)
	} else {
		err = im.persist(ctx, func(view survey) (err error) {
			change, err = im.verifyLive(ctx, phase, view)
			return err
		})
	}
	if unequal := im.report.unequal.Load(); unequal > 0 {
		change = fmt.Sprintf("%d keys changed, such as %.200q", unequal, im.report.example)
	}
	return change, err
}

func (im *importer) pass(ctx context.Context, phase string, list func(submitter) error) error {
	im.report.enter(phase)
	im.report.forgetProblems()
	defer im.report.progress()
	if err := im.reconcileAll(ctx, list); err != nil || im.ledger == nil {
		return err
	}
	return im.ledger.sync()
}
