package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

const epoch = 1_800_000_000_000

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// stage is one group that counts up ten times a second, and a follower that asks it at the end of each second.
type stage struct {
	*testing.T
	*Recorder
	dir      Dir
	store    *kv.MemoryStore
	executor *apply.Executor
	log      wal.Tail
	now      int64 // milliseconds since the epoch
	// redate may alter each entry's header, and said is what the rewinds have reported.
	redate func(*entry.Header)
	said   string
}

func newStage(t *testing.T) *stage {
	s := &stage{T: t, Recorder: NewRecorder(Header{}, &cluster.Config{Groups: 1, IDRetention: time.Minute}), dir: Dir(t.TempDir()), store: kv.NewMemoryStore()}
	kv.Found(s.store, level.Newest)
	s.log.Prev = replica.Position{Term: 1, Index: 1}
	var err error
	s.executor, err = apply.NewExecutor(0, s.store, time.Minute)
	must(t, err)
	s.run(1, nil)
	s.copy()
	return s
}

func (s *stage) save(path string, contents []byte) {
	must(s.T, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, contents, 0o600)))
}

// run lets some seconds pass. Change may alter each answer.
func (s *stage) run(seconds int, change func(*Answer)) {
	for range seconds {
		work := apply.Work{}
		for range 10 {
			s.now += 100
			request, _ := kv.Prepare([][]byte{[]byte("SET"), []byte("now"), fmt.Append(nil, s.now)})
			request.ID = kv.InternalID(epoch+s.now, 1, uint64(s.now))
			header := entry.Header{Type: entry.Writes, Version: level.Sixth, UnixMilli: epoch + s.now, Uncertainty: 30, Elapsed: s.now, Margin: 1}
			if s.redate != nil {
				s.redate(&header)
			}
			e := &raftpb.Entry{Term: new(uint64(1)), Index: new(lastOf(s.log).Index + 1), Data: entry.AppendRequest(header.Append(entry.AppendWatchers(nil, nil)), entry.Route{}, &request)}
			s.log.Entries, work.Entries = append(s.log.Entries, e), append(work.Entries, e)
		}
		result, err := s.executor.Step(&work)
		must(s.T, err)
		a := Answer{Arrived: time.Duration(s.now+2) * time.Millisecond, Mark: core.LogMark{
			End: lastOf(s.log), Served: "0-16383", Birth: 5, Hash: result.Hashes[len(result.Hashes)-1], Earliest: epoch + s.now + 3, Latest: epoch + s.now + 30,
		}}
		a.Mark.Stamp(s.LastOf(0), func(index uint64) []*raftpb.Entry { return s.log.Entries[index-1:] })
		a.Log.Prev, a.Log.Entries = a.Mark.Gather(s.LastOf(0), func(index uint64) (replica.Position, []*raftpb.Entry, bool) {
			return replica.Position{Term: 1, Index: index}, s.log.Entries[index-1:], true
		})
		if change != nil {
			change(&a)
		}
		if a.Refusal != "" {
			continue
		}
		segment, _, err := s.Record(time.Duration(s.now)*time.Millisecond, []Answer{a})
		must(s.T, err)
		s.save(s.dir.SegmentPath(s.Sequence), segment)
	}
}

func (s *stage) copy() (path string) {
	var file bytes.Buffer
	must(s.T, cmp.Or(s.executor.Save(), storage.WriteSnapshot(&file, 0, wal.Progress{Applied: lastOf(s.log), Members: cluster.Members{Birth: 5}}, s.store)))
	made := Copy{After: s.Sequence}
	s.save(s.dir.CopyPath(0, made), file.Bytes())
	s.Copied(0, made)
	return s.dir.CopyPath(0, made)
}

// rewind goes to some milliseconds since the epoch, and returns the time of the last write that the result holds.
func (s *stage) rewind(to int64) (got string, made *Rewound, err error) {
	say := func(format string, args ...any) { s.said += fmt.Sprintf(format, args...) }
	made, err = Rewinding{From: s.dir, To: epoch + to, Scratch: s.TempDir(), Parallel: 1, Say: say, Save: func(data *storage.Scratch) error {
		start, end := keyspace.RecordsOf(cluster.Slot([]byte("now")))
		return data.Scan(start, end, func(key, value []byte) bool { got = string(keyspace.Inspect(key, value).Value); return true })
	}}.Run(s.Context())
	return got, made, err
}

// expect rewinds to some milliseconds since the epoch. Want is the time of the last write and the uncertainty, or a part of the refusal.
func (s *stage) expect(to int64, want string) {
	s.Helper()
	got, made, err := s.rewind(to)
	if err != nil && !strings.Contains(err.Error(), want) || err == nil && fmt.Sprint(got, " within ", made.Uncertainty) != want {
		s.Errorf("a rewind to %d gave %q, %+v, %v; want %q", to, got, made, err, want)
	}
}

func (s *stage) expectTimes(damaged int, bounds ...int64) {
	s.Helper()
	var want []Span
	for pair := range slices.Chunk(bounds, 2) {
		want = append(want, Span{epoch + pair[0], epoch + pair[1]})
	}
	if found, err := s.dir.Verify(s.Context()); err != nil || len(found.Damage) != damaged || !slices.Equal(found.Spans, want) {
		s.Errorf("verify gave %v and %v, %v; want %v and %d damaged files", found.Spans, found.Damage, err, want, damaged)
	}
}

func TestARewindGivesAnyMomentOfTheHistoryAndNoOther(t *testing.T) {
	s := newStage(t)
	s.run(6, nil)
	s.expectTimes(0, 3033, 7000)
	s.expect(3033, "3000 within 0s")
	s.expect(4500, "4500 within 30ms")
	s.expect(5010, "5000 within 20ms")
	s.expect(7000, "7000 within 30ms")
	s.expect(3032, "outside the history; any time from "+FormatTime(epoch+3033))
	s.expect(7001, "outside the history")
}

func TestALogThatBreaksOffLeavesAHole(t *testing.T) {
	for name, change := range map[string]func(*Answer){
		"entries are missing":   func(a *Answer) { a.Log = wal.Tail{Prev: a.Mark.End} },
		"a term was used again": func(a *Answer) { a.Mark.PrevStamp++ },
		"a dispute was settled": func(a *Answer) { a.Mark.Verdict = 1 },
		"a loss was accepted":   func(a *Answer) { a.Mark.Loss = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.run(4, nil)
			late := Copy{After: s.Sequence}
			s.run(1, change)
			s.Copied(0, late) // it was asked for before the break
			verdict := s.Tracks[0].Verdict
			same := func(a *Answer) { a.Mark.Verdict = verdict }
			s.run(6, same)
			s.copy()
			s.run(4, same)
			s.expectTimes(0, 3033, 5000, 14033, 16000)
			s.expect(5500, "has a hole there")
			s.expect(14032, "has a hole there") // however near its end
			s.expect(15000, "15000 within 30ms")
		})
	}
}

func TestTheLatestTimeIsTheLastThatCanBeHad(t *testing.T) {
	s := newStage(t)
	s.run(4, nil)
	s.run(1, func(a *Answer) { a.Log = wal.Tail{Prev: a.Mark.End} })
	s.copy()
	s.run(1, nil)
	s.expectTimes(0, 3033, 5000)
	s.expect(Latest-epoch, "5000 within 30ms")
}

func TestNoPointIsMadeUntilEverySlotIsCovered(t *testing.T) {
	for name, change := range map[string]func(*Answer){
		"a slot has gone to an unknown group": func(a *Answer) { a.Mark.Served = "1-16383" },
		"the entries stop short of the mark":  func(a *Answer) { a.Log.Entries = a.Log.Entries[:3] },
		"nobody knows the time":               func(a *Answer) { a.Mark.Earliest, a.Mark.Latest = 0, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.run(4, nil)
			s.run(3, change)
			s.expectTimes(0, 3033, 5000)
			s.run(1, nil)
			s.expect(6550, "6500 within 0s")
		})
	}
}

func TestACopyVoidsAnEarlierMark(t *testing.T) {
	r := NewRecorder(Header{}, &cluster.Config{Groups: 2})
	answer := func(group int, served string) {
		end := replica.Position{Term: 1, Index: 1}
		_, _, err := r.Record(0, []Answer{{Group: group, Log: wal.Tail{Prev: end}, Mark: core.LogMark{End: end, Served: served, Earliest: epoch, Latest: epoch}}})
		must(t, err)
	}
	for group := range 2 {
		answer(group, "")
		r.Copied(group, Copy{After: r.Sequence})
	}
	answer(0, "0-99")
	r.Copied(0, Copy{After: r.Sequence})
	if answer(1, "100-16383"); r.isPoint() {
		t.Error("a point has a mark that may be older than its copy")
	}
	if answer(0, "0-99"); !r.isPoint() {
		t.Error("marks of two rounds make no point")
	}
}

func TestDamageIsRefusedAndTakesOnlyTheTimesThatNeedIt(t *testing.T) {
	flip := func(path string) error {
		data, _ := os.ReadFile(path)
		data[len(data)/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	cutShort := func(path string) error { return os.Truncate(path, 60) }
	for _, spoil := range []func(string) error{flip, cutShort, os.Remove} {
		s := newStage(t)
		s.run(8, nil)
		second := s.copy()
		s.run(4, nil)
		must(t, spoil(s.dir.SegmentPath(6)))
		s.expectTimes(1, 3033, 5000, 11033, 13000)
		s.expect(4500, "4500 within 30ms")
		s.expect(8500, s.dir.SegmentPath(6))
		s.expect(12500, "12500 within 30ms")
		must(t, spoil(second))
		s.expectTimes(2, 3033, 5000)
		s.expect(12500, second)
	}
}

func TestAReplayMustMakeTheClustersHashes(t *testing.T) {
	s := newStage(t)
	s.run(3, nil)
	s.run(2, func(a *Answer) { a.Mark.Hash.Sum++ })
	s.expect(3500, "3500 within 30ms")
	s.expect(5500, "other data than the cluster did")
}

func TestPruningKeepsAllThatLaterTimesNeed(t *testing.T) {
	s := newStage(t)
	s.run(5, nil)
	first, second := s.dir.CopyPath(0, Copy{After: 1}), s.copy()
	s.run(6, nil)
	prune := func(since int64) {
		if last, err := s.dir.Prune(t.Context(), epoch+since, 0); err != nil || last != s.Sequence {
			t.Fatalf("pruning found segment %d, %v", last, err)
		}
	}
	prune(8000)
	s.expectTimes(0, 3033, 12000)
	prune(11000)
	s.expectTimes(0, 8033, 12000)
	s.expect(11000, "11000 within 30ms")
	s.expect(5000, "outside the history")
	_, errFirst := os.Stat(first)
	_, errSegment := os.Stat(s.dir.SegmentPath(6))
	if _, err := os.Stat(second); err != nil || errFirst == nil || errSegment == nil {
		t.Errorf("the copies give %v and %v, and an old segment %v", errFirst, err, errSegment)
	}
}

func ahead(milli int64) func(*Answer) {
	return func(a *Answer) {
		a.Mark.Earliest, a.Mark.Latest, a.Wall = a.Mark.Earliest+milli, a.Mark.Latest+milli, a.Mark.Earliest
	}
}

func TestAJumpOfTheClocksPrunesNothing(t *testing.T) {
	const retention, jump = 60, 700_000_000
	s := newStage(t)
	s.run(5, nil)
	s.copy()
	s.run(5, nil)
	s.run(4, ahead(jump))
	_, err := s.dir.Prune(t.Context(), s.Point.Began-1000*retention, retention)
	must(t, err)
	s.expect(4500, "4500 within 30ms")

	s.run(retention-4, ahead(jump))
	_, err = s.dir.Prune(t.Context(), s.Point.Began-1000*retention, retention)
	must(t, err)
	s.expect(4500, "outside the history")
	s.expect(11000, "11000 within 30ms")
}

func TestARewindGivesTheRightTimeOnceClocksThatWereAheadAreCorrected(t *testing.T) {
	const jump = 60_000
	s := newStage(t)
	corrected := func(a *Answer) { ahead(jump)(a); a.Mark.LeastAhead, a.Mark.MostAhead = jump-27, jump }
	s.run(5, nil)
	s.run(3, ahead(jump))
	s.run(4, corrected)
	s.expect(4500, "4500 within 30ms")
	s.expect(11500, "12000 within 533ms")
	s.expect(13500, "outside the history")
	s.expectTimes(0, 3033, 13000)

	s.run(2, ahead(3*jump))
	s.run(4, corrected)
	s.expect(4500, "4500 within 30ms")
	s.expect(11500, "12000 within 533ms")
	s.expect(17500, "18000 within 533ms")
}

func TestWallClocksThatAreWronglySetBackChangeNoRewind(t *testing.T) {
	s := newStage(t)
	s.run(5, nil)
	s.run(4, func(a *Answer) { a.Mark.LeastAhead, a.Mark.MostAhead, a.Wall = 4000, 4000, a.Mark.Earliest })
	s.expect(4500, "4500 within 30ms")
	s.expect(8500, "8500 within 30ms")
}

func TestAStepBackOfEveryClockHidesNoEarlierTime(t *testing.T) {
	const day = 86_400_000
	s := newStage(t)
	s.run(5, nil)
	s.run(3, func(a *Answer) { a.Mark.LeastAhead, a.Mark.MostAhead, a.Wall = day, day, a.Mark.Earliest-day })
	s.run(4, nil)
	s.expect(4500, "4500 within 30ms")
	s.expect(7500, "10000 within 2.533s")
	s.expect(11500, "11500 within 30ms")
	s.expectTimes(0, 3033, 13000)
}

func TestARoundIsTimedByMostGroupsClocks(t *testing.T) {
	answer := func(earliest int64) Answer {
		return Answer{Arrived: 5010 * time.Millisecond, Mark: core.LogMark{Earliest: earliest, Latest: earliest + 30}}
	}
	agreed := timeOf(5*time.Second, []Answer{answer(epoch), answer(epoch + 5), {}})
	if want := (Point{Began: epoch - 6, Ended: epoch + 41}); agreed != want {
		t.Errorf("clocks that agree give %+v; want %+v", agreed, want)
	}
	for _, wrong := range []int64{-3_600_000, 3_600_000} {
		got := timeOf(5*time.Second, []Answer{answer(epoch + wrong), answer(epoch), answer(epoch)})
		if want := (Point{Began: epoch - 11, Ended: epoch + 41, ClocksDiffer: true}); got != want {
			t.Errorf("with one group wrong by %d ms it is %+v; want %+v", wrong, got, want)
		}
	}
}
