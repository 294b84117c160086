package importer

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"strconv"
	"time"
)

// meetSource waits for the source, and makes sure that it still holds the data that was being copied.
func (im *importer) meetSource(ctx context.Context) (survey, error) {
	view, err := im.source.survey(ctx)
	if err != nil {
		return view, err
	}
	budget, err := view.readBudget()
	if err != nil {
		return view, err
	}
	im.source.readFrom(view, budget)
	if err := im.source.boundReplies(ctx, view); err != nil || im.ledger == nil {
		return view, err
	}
	return view, im.adoptHistories(ctx, view)
}

// livePass reconciles every key of the source, and every key that was copied from it and has left it.
func (im *importer) livePass(ctx context.Context, phase string, view survey) error {
	return im.pass(ctx, phase, func(submit submitter) error {
		if err := im.describe(ctx, view); err != nil {
			return err
		}
		if im.ledger != nil {
			err := im.ledger.scan(keyPrefix, func(keys []string) error {
				gone, err := im.source.lacks(ctx, keys)
				if err != nil {
					return err
				}
				im.report.expected.Add(int64(len(gone)))
				return submit.each(gone)
			})
			if err != nil {
				return err
			}
		}
		return im.source.scan(ctx, view, submit.each)
	})
}

// verifyLive makes a pass, and says why it verifies nothing, as when the source changed during it. A server's count of
// writes says nothing if it has other databases, so the keys that it has announced meanwhile are then compared again.
func (im *importer) verifyLive(ctx context.Context, phase string, view survey) (change string, _ error) {
	origins, err := im.source.origins(ctx, view)
	if err != nil {
		return "", err
	}
	before, err := im.source.census(ctx, view)
	if err != nil {
		return "", err
	}
	var announced *feed
	if im.source.hasOtherDatabases(view) {
		if announced, err = im.source.subscribe(ctx, view); err != nil {
			return "", err
		}
		defer announced.close()
	}
	im.source.takeCount()
	if err := im.livePass(ctx, phase, view); err != nil {
		return "", err
	}
	found := im.source.takeCount()
	im.total = found.all
	if change, err = im.source.changeSince(ctx, view, origins); err == nil && change == "" {
		change, err = im.source.miscount(ctx, before, found)
	}
	if err != nil || announced == nil {
		return change, err
	}
	if !announced.drain(ctx) {
		return "the source stopped announcing its changes", nil
	}
	return change, im.reconcileKeys(ctx, announced.take())
}

func (im *importer) reconcileKeys(ctx context.Context, keys []string) error {
	im.report.expected.Add(int64(len(keys)))
	return im.reconcileAll(ctx, func(submit submitter) error { return submit.each(keys) })
}

// describe reports how many keys there are to copy, and what else the source holds.
func (im *importer) describe(ctx context.Context, view survey) error {
	// A user who may not list functions can still copy every key, and INFO counts them too.
	hasFunctions := len(array(im.source.directory.Do(ctx, "FUNCTION", "LIST").Val())) > 0
	for _, primary := range view.primaries {
		hasFunctions = hasFunctions || cmp.Or(primary["number_of_libraries"], "0") != "0"
		for database := range primary.databases() {
			im.takes(database)
		}
	}
	if hasFunctions {
		im.report.functions()
	}
	keys, err := im.source.census(ctx, view)
	im.report.expected.Add(keys.all)
	return err
}

// takes says whether a database is the one to copy, and reports one that the user may have overlooked.
func (im *importer) takes(database int) bool {
	if im.Database == nil && database != 0 {
		im.report.otherDatabase(strconv.Itoa(database))
	}
	return database == im.Source.database
}

// persist meets the source and makes an attempt, and does both again after each setback. It gives up after
// several in a row, unless the attempt has reset their count.
func (im *importer) persist(ctx context.Context, attempt func(survey) error) error {
	const mostSetbacks = 10
	for im.setbacks = 0; ; im.setbacks++ {
		view, err := im.meetSource(ctx)
		if err == nil {
			err = attempt(view)
		}
		if !isSetback(err) || im.setbacks == mostSetbacks {
			return err
		}
		im.report.say("Comparing every key again: %v.", err)
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// follow copies the source and then its changes, until ctx ends. It begins again whenever it may have missed some.
func (im *importer) follow(ctx context.Context) error {
	invited := false // to switch
	err := im.persist(ctx, func(view survey) error {
		f, err := im.source.subscribe(ctx, view)
		if err != nil {
			return err
		}
		defer f.close()
		if err := im.livePass(ctx, "copying", view); err != nil {
			return err
		}
		invited, im.setbacks = true, 0
		return im.followFeed(ctx, f)
	})
	if invited && errors.Is(err, context.Canceled) {
		return nil // the passes that verify make up for what was missed
	}
	return err
}

func (im *importer) followFeed(ctx context.Context, f *feed) error {
	im.report.list()
	im.report.enter("following")
	im.report.say("Following changes. To switch: stop the source's writers, press Ctrl-C once, and wait for the result.")
	work := context.WithoutCancel(ctx)
	for last := false; !last; {
		last = sleep(ctx, 100*time.Millisecond) != nil
		now, err := im.source.surveySlots(work)
		if err != nil {
			return im.source.setback(err)
		} else if f.broken.Load() || !reflect.DeepEqual(now.slots, f.slots) {
			return setback{errors.New("the source was flushed, lost a connection or moved slots")}
		}
		keys := f.take()
		if last {
			for key := range im.streams.Range {
				keys = append(keys, text(key))
			}
		}
		if err := im.reconcileKeys(work, keys); err != nil {
			return err
		}
	}
	return nil
}
