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
	"slices"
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
	s := &Survey{dir: r.From, first: first, last: last, passages: r.From.passages(first, last)}
	var made *Rewound
	near := last
	if r.To == Latest {
		r.To, err = r.latest(ctx, s)
	}
	if err == nil {
		var f finding
		if f, near, err = s.find(ctx, r.To); err == nil {
			made, err = r.rewind(ctx, f)
		}
	}
	bad, isDamage := errors.AsType[damage](err)
	if err == nil || ctx.Err() != nil || !isDamage && !errors.Is(err, errHole) && !errors.Is(err, ErrNoCut) && !errors.Is(err, errOutOfRange) {
		return made, err
	}
	r.Say("looking for the nearest times that can be had")
	s.known = bad
	if failure := s.near(ctx, near, r.To); failure != nil {
		return nil, errors.Join(err, failure)
	}
	return nil, fmt.Errorf("cannot rewind to %s: %w; %s", FormatTime(r.To), err, s.Times())
}

// latest returns the last time that can be had. It passes over no damage, which may be mended: that is the operator's choice.
func (r Rewinding) latest(ctx context.Context, s *Survey) (int64, error) {
	end := r.From.read(s.last, true)
	if err := cmp.Or(end.err, s.near(ctx, s.last, Latest)); err != nil {
		return Latest, err
	} else if len(s.Spans) > 0 && s.Spans[0].To == end.Point.Began {
		return end.Point.Began, nil
	} else if len(s.Damage) > 0 || len(s.Spans) == 0 {
		return Latest, append(s.Damage, errOutOfRange)[0]
	}
	r.Say("the history's last moments cannot be had, so going back to %s", FormatTime(s.Spans[0].To))
	return s.Spans[0].To, nil
}

// FormatTime writes a time as `rewind --to` takes it.
func FormatTime(unixMilli int64) string {
	if unixMilli == Latest {
		return "the latest time"
	}
	return time.UnixMilli(unixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
}

// attempt is the work on one window.
type attempt struct {
	Rewinding
	window
	hashes  map[int][]dispute.StateHash
	ends    map[int]uint64
	records map[int]*kv.Ownership
}

func (r Rewinding) rewind(ctx context.Context, f finding) (_ *Rewound, err error) {
	if r.Scratch, err = os.MkdirTemp(r.Scratch, "holdfast-rewind-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(r.Scratch)
	a := &attempt{Rewinding: r, window: f.window, hashes: map[int][]dispute.StateHash{}, records: map[int]*kv.Ownership{}}
	c := newCutter(f, r.To)
	if err := a.sortLogs(ctx, f.groups, c); err != nil {
		return nil, err
	}
	made := &Rewound{To: time.UnixMilli(r.To).UTC(), Cluster: f.ceiling.Cluster, FoundedGroups: f.ceiling.FoundedGroups}
	for again := true; again; {
		ends, reach, err := c.cut()
		if err != nil {
			return nil, err
		}
		changed := slices.DeleteFunc(slices.Clone(f.groups), func(group int) bool { return a.ends[group] == ends[group] })
		a.ends, made.Uncertainty = ends, time.Duration(max(0, reach-r.To))*time.Millisecond
		if err := a.rebuildAll(ctx, changed); err != nil {
			return nil, err
		}
		var misfits []misfit
		made.Slots, misfits = assignSlots(a.records)
		if again, err = c.learn(misfits, ends); err != nil || !again && made.Slots == nil {
			return nil, ErrNoCut
		} else if again {
			r.Say("some slots were just passing between groups, so those are rebuilt again")
		}
	}
	for _, group := range f.groups {
		if f.floor.Tracks[group].Disputed || f.ceiling.Tracks[group].Disputed {
			r.Say("warning: the data of group %d was in dispute then, and the backup holds only one side's, which may be wrong", group)
		}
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

func (a *attempt) rebuildAll(ctx context.Context, groups []int) error {
	var mu sync.Mutex
	done := 0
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
			a.records[group], done = record, done+1
			a.Say("[%d/%d] group %d: replayed %d entries", done, len(groups), group, entries)
			return nil
		})
	}
	return workers.Wait()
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
