package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

// Latest stands for the last time that a history has.
const Latest = math.MaxInt64

// A rewind that finds no cut at its time goes on in steps, as it must just after a group was added. These are milliseconds.
const (
	stepMilli    = 250
	maxLateMilli = 5000
)

// Rewinding says what to make of a history.
type Rewinding struct {
	From Dir
	// To is in Unix milliseconds, or is Latest.
	To int64
	// Scratch is a local directory, with room for the log since the oldest copy and for Parallel groups.
	Scratch  string
	Parallel int
	// Save is given each group's data, from several goroutines. A later call for a group replaces the earlier.
	Save func(*storage.Scratch) error
	// Say reports progress, from several goroutines.
	Say func(format string, args ...any)
}

// Rewound describes the groups that were saved.
type Rewound struct {
	// They hold every write that was acknowledged before To, and none that was sent more than Uncertainty after it.
	To          time.Time
	Uncertainty time.Duration
	// Slots says which are to be taken from each group.
	Slots         map[int]*cluster.SlotSet
	Cluster       cluster.ID
	FoundedGroups int
}

// Run rebuilds every group as of the time. If the history cannot give that, the error says which times it can.
func (r Rewinding) Run(ctx context.Context) (*Rewound, error) {
	first, last, err := r.From.extent()
	if err != nil || last == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s holds no history; `holdfast backup --follow` makes one", r.From))
	}
	var made *Rewound
	var w window
	wantsLatest := r.To == Latest
	if wantsLatest {
		s := r.From.read(last, false)
		r.To, err = cmp.Or(s.Point.Began, Latest), s.err
	}
	if err == nil {
		w, err = r.From.windowAt(first, last, r.To)
	}
	for late := int64(0); err == nil; late += stepMilli {
		if made, err = r.try(ctx, w, first, r.To+late); late == maxLateMilli || !errors.Is(err, errHole) && !errors.Is(err, ErrNoCut) {
			break
		}
		if next, unusable := r.From.windowAt(first, last, r.To+late+stepMilli); unusable == nil {
			w, err = next, nil
		}
	}
	bad, isDamage := errors.AsType[damage](err)
	if err == nil || ctx.Err() != nil || !isDamage && !errors.Is(err, errHole) && !errors.Is(err, ErrNoCut) && !errors.Is(err, errOutOfRange) {
		return made, err
	}
	r.Say("looking for the times that can be had")
	found, failure := r.From.survey(ctx, false, bad)
	if failure != nil {
		return nil, errors.Join(err, failure)
	}
	if wantsLatest && !isDamage && len(found.Damage) == 0 && len(found.Spans) > 0 { // damage may be mended, which is the operator's choice
		r.To = found.Spans[len(found.Spans)-1].To
		r.Say("the history's last moments cannot be had, so going back to %s", FormatTime(r.To))
		return r.Run(ctx)
	}
	return nil, fmt.Errorf("cannot rewind to %s: %w; %s", FormatTime(r.To), err, found.Times())
}

// FormatTime writes a time as `rewind --to` takes it.
func FormatTime(unixMilli int64) string {
	if unixMilli == Latest {
		return "the latest time"
	}
	return time.UnixMilli(unixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
}

// attempt is the work on one cut.
type attempt struct {
	Rewinding
	window
	hashes map[int][]dispute.StateHash
	ends   map[int]uint64
}

func (r Rewinding) try(ctx context.Context, w window, oldest uint64, unixMilli int64) (_ *Rewound, err error) {
	groups, err := w.groups()
	if err != nil {
		return nil, err
	} else if w.firstSegment(groups) < oldest {
		return nil, errOutOfRange
	}
	if r.Scratch, err = os.MkdirTemp(r.Scratch, "holdfast-rewind-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(r.Scratch)
	a, c := &attempt{Rewinding: r, window: w, hashes: map[int][]dispute.StateHash{}}, newCutter(w, groups, unixMilli)
	if err := a.sortLogs(ctx, groups, c); err != nil {
		return nil, err
	}
	made, reach := &Rewound{To: time.UnixMilli(r.To).UTC(), Cluster: w.ceiling.Cluster, FoundedGroups: w.ceiling.FoundedGroups}, int64(0)
	if a.ends, reach, err = c.cut(); err != nil {
		return nil, err
	}
	made.Uncertainty = time.Duration(max(0, reach-r.To)) * time.Millisecond
	records, err := a.rebuildAll(ctx, groups)
	if err != nil {
		return nil, err
	}
	if made.Slots, err = assignSlots(records); err != nil {
		r.Say("some slots were just passing between groups, so the rewind begins again, a little later")
		return nil, err
	}
	return made, nil
}

func (a *attempt) logPath(group int) string {
	return filepath.Join(a.Scratch, fmt.Sprint("log-", group))
}

// sortLogs reads the segments once, and gives each group a local file of its own entries.
func (a *attempt) sortLogs(ctx context.Context, groups []int, c *cutter) (err error) {
	logs := map[int]*recordWriter{}
	for _, group := range groups {
		file, failure := os.OpenFile(a.logPath(group), os.O_WRONLY|os.O_CREATE, 0o600)
		if failure != nil {
			return failure
		}
		logs[group] = newRecordWriter(file)
		defer func() { err = cmp.Or(err, logs[group].close(), file.Close()) }()
	}
	first, last, shown := a.firstSegment(groups), a.ceiling.Sequence, time.Time{}
	for s := range a.From.segments(ctx, first, last, true) {
		if s.err != nil {
			return s.err
		}
		isNeeded := func(group int) bool { return logs[group] != nil && s.Sequence > a.before.Tracks[group].Copy.After }
		for i, group := range s.Tails {
			if isNeeded(group) {
				logs[group].write(s.tails[i].Encode())
				for _, e := range s.tails[i].Entries {
					c.see(group, e)
				}
			}
		}
		for group, t := range s.Tracks {
			if known := a.hashes[group]; isNeeded(group) && (len(known) == 0 || t.Hash.Index > known[len(known)-1].Index) {
				a.hashes[group] = append(known, t.Hash)
			}
		}
		if time.Since(shown) > progressEvery {
			a.Say("reading the log: segment %d of %d", s.Sequence-first+1, last-first+1)
			shown = time.Now()
		}
	}
	return ctx.Err()
}

func (a *attempt) rebuildAll(ctx context.Context, groups []int) (map[int]*kv.Ownership, error) {
	var mu sync.Mutex
	records := map[int]*kv.Ownership{}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(a.Parallel)
	for _, group := range groups {
		workers.Go(func() error {
			record, entries, err := a.rebuild(ctx, group)
			if err != nil {
				return fmt.Errorf("group %d: %w", group, err)
			}
			mu.Lock()
			defer mu.Unlock()
			records[group] = record
			a.Say("[%d/%d] group %d: replayed %d entries", len(records), len(groups), group, entries)
			return nil
		})
	}
	return records, workers.Wait()
}

// rebuild saves one group, and returns the record of its slots at the cut.
func (a *attempt) rebuild(ctx context.Context, group int) (record *kv.Ownership, entries uint64, _ error) {
	dir := filepath.Join(a.Scratch, fmt.Sprint("data-", group))
	defer os.RemoveAll(dir)
	data, err := a.load(ctx, group, dir)
	if err != nil {
		return nil, 0, err
	}
	defer data.Close()
	entries = a.ends[group] - data.Applied.Index
	if err := a.replay(ctx, group, data); err != nil {
		return nil, 0, err
	}
	if record, err = kv.OwnershipOf(data); err != nil {
		return nil, 0, err
	} else if record == nil {
		record = kv.FirstOwnership(data.Group, a.ceiling.FoundedGroups)
	} else if record.Move != nil && record.Move.Stage == kv.Released {
		record.TakeBack(data, record.Move.Slots) // so that the file can give them, should the target not have them yet
	}
	return record, entries, a.Save(data)
}

func (a *attempt) load(ctx context.Context, group int, dir string) (*storage.Scratch, error) {
	track := a.before.Tracks[group]
	path := a.From.CopyPath(group, track.Copy)
	file, err := files.Open(path)
	if err != nil {
		return nil, damage{path, err}
	}
	defer file.Close()
	data, err := storage.LoadScratch(dir, untilDone{ctx, file})
	if errors.Is(err, storage.ErrBadSnapshot) {
		return nil, damage{path, err}
	} else if err == nil && (int(data.Group) != group || !track.Birth.Admits(data.Members.Birth) || data.Applied.Index > track.Mark) {
		return nil, errors.Join(damage{path, errors.New("it is not the copy that the log describes")}, data.Close())
	}
	return data, err
}

// untilDone is a stream that ends with a context.
type untilDone struct {
	ctx    context.Context
	stream io.Reader
}

func (u untilDone) Read(p []byte) (int, error) {
	if err := u.ctx.Err(); err != nil {
		return 0, err
	}
	return u.stream.Read(p)
}
