package history

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
	"github.com/tarrow/holdfast/internal/wire"
)

// sketch shows a judge made-up points, as a follower that notes no losses would have saved them. Its times are milliseconds since the epoch.
type sketch struct {
	judge
	Header
	tails []wal.Tail
	spans []Span
}

// newSketch has some groups with slots, whose times can be had from 2000 to 3000.
func newSketch(groups int) *sketch {
	s := &sketch{Header: Header{FoundedGroups: groups, Tracks: map[int]*Track{}}}
	for group := range groups {
		s.Tracks[group] = &Track{Run: 1, Mark: 1}
	}
	s.pointsAt(1000, 2000, 3000)
	return s
}

func (s *sketch) log(group int, date int64, request kv.Request) {
	header := entry.Header{Type: entry.Writes, Version: level.Sixth, UnixMilli: epoch + date, Uncertainty: 5, Elapsed: date, Margin: 1}
	s.logData(group, entry.AppendRequest(header.Append(entry.AppendWatchers(nil, nil)), entry.Route{}, &request))
}

func (s *sketch) logData(group int, data []byte) {
	s.Tracks[group].Mark++
	s.Tails = append(s.Tails, group)
	s.tails = append(s.tails, wal.Tail{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(s.Tracks[group].Mark), Data: data}}})
}

func (s *sketch) pointsAt(times ...int64) {
	for _, began := range times {
		s.Sequence++
		s.Point = Point{Sequence: s.Sequence, Began: epoch + began, Ended: epoch + began + 10}
		for _, f := range s.see(s.clone(), s.tails) {
			switch n := len(s.spans) - 1; {
			case f.refusal != nil:
			case n >= 0 && s.spans[n].To+1 == f.From-epoch:
				s.spans[n].To = f.To - epoch
			default:
				s.spans = append(s.spans, Span{f.From - epoch, f.To - epoch})
			}
		}
		s.Tails, s.tails = nil, nil
	}
}

func stepAfter(group, index uint64) kv.Request {
	return kv.ForgetOutcomes([]kv.LoanID{{}}, wire.Append(nil, 0, group+1, index))
}

func releaseTo(group cluster.GroupID) kv.Request {
	return kv.Handover{Groups: 2, Move: kv.Move{To: group, Epoch: 1}}.Release(kv.MoveProgress{}, 0)
}

func TestTheJudgeListsOnlyWhatTheLogsProve(t *testing.T) {
	write, _ := kv.Prepare([][]byte{[]byte("SET"), []byte("k"), []byte("v")})
	for name, c := range map[string]struct {
		play func(*sketch)
		want []Span
	}{
		"a cause that came before its step": {func(s *sketch) {
			s.log(1, 3400, write)
			s.log(0, 3500, stepAfter(1, 2))
			s.pointsAt(20_000)
		}, []Span{{2010, 20_000}}},
		"a cause that was lost": {func(s *sketch) {
			s.log(0, 3500, stepAfter(1, 2))
			s.pointsAt(20_000, 21_000, 22_000)
		}, []Span{{2010, 3000}, {21_010, 22_000}}},
		"a cause whose index was given out again": {func(s *sketch) {
			s.log(0, 3500, stepAfter(1, 2))
			s.log(1, 4500, write)
			s.pointsAt(5000, 6000, 7000)
		}, []Span{{2010, 3000}, {6010, 7000}}},
		"a loss that only its leap shows": {func(s *sketch) {
			s.logData(1, entry.NewLeap(1))
			s.pointsAt(5000, 6000)
		}, []Span{{2010, 3000}, {5010, 6000}}},
		"a group that came and went": {func(s *sketch) {
			s.log(0, 8000, releaseTo(2))
			s.log(1, 9000, stepAfter(2, 7))
			s.pointsAt(20_000, 21_000)
		}, []Span{{2010, 7999}, {20_010, 21_000}}},
		"a late step of a group that is gone": {func(s *sketch) {
			s.log(1, 9000, stepAfter(2, 7))
			s.pointsAt(20_000)
		}, []Span{{2010, 20_000}}},
		"an added group": {func(s *sketch) {
			s.log(0, 3500, releaseTo(2))
			s.Tracks[2] = &Track{Run: 4, Mark: 9}
			s.pointsAt(5000, 6000, 7000)
		}, []Span{{2010, 7000}}},
		"a removed group": {func(s *sketch) {
			delete(s.Tracks, 1)
			s.pointsAt(4000, 5000)
		}, []Span{{2010, 5000}}},
		"a group that another took the place of": {func(s *sketch) {
			delete(s.Tracks, 1)
			s.Tracks[2] = &Track{Run: 4, Mark: 9}
			s.pointsAt(4000, 5000, 6000)
		}, []Span{{2010, 3000}, {5010, 6000}}},
		"a short break": {func(s *sketch) {
			s.Tracks[1].Run = 4
			s.pointsAt(4000, 5000, 6000)
		}, []Span{{2010, 3000}, {5010, 6000}}},
	} {
		s := newSketch(2)
		if c.play(s); !slices.Equal(s.spans, c.want) {
			t.Errorf("%s: the times are %v; want %v", name, s.spans, c.want)
		}
	}
}

func away(a *Answer) { a.Refusal = "the follower is away" }

// behind has the wall clocks and the follower's say that the dates are ahead.
func behind(milli int64) func(*Answer) {
	return func(a *Answer) { a.Mark.LeastAhead, a.Mark.MostAhead, a.Wall = milli, milli, a.Mark.Earliest-milli }
}

func TestDatesThatWereAheadWhileTheFollowerWasAwayAreNotBelieved(t *testing.T) {
	for name, redate := range map[string]func(*entry.Header){
		"they leap":         func(h *entry.Header) { h.UnixMilli += 2000 * min(1, h.Elapsed/8000) },
		"they run slow":     func(h *entry.Header) { h.UnixMilli += (25_000 - h.Elapsed) * 3 / 100 },
		"their bounds part": func(h *entry.Header) { h.Uncertainty += 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.run(4, nil)
			s.redate = redate
			s.run(20, away)
			s.redate = nil
			s.run(1, nil)
			s.expectTimes(0, 3033, 5000, 21000, 26000)
			s.expect(12000, "some clocks were wrong")
			s.expect(21000, "26000 within 5.033s")
		})
	}
}

func TestATimeThatWasPassedTwiceIsTakenWhereTheClocksWereRight(t *testing.T) {
	for _, restarts := range []bool{false, true} { // a follower that has restarted sees no leap
		s := newStage(t)
		s.run(19, nil)
		s.run(4, behind(10_000))
		s.expect(12500, "23000 within 10.53s") // nothing shows yet which passage is right
		if restarts {
			s.Recorder = NewRecorder(s.Header, &cluster.Config{Groups: 1, IDRetention: time.Minute})
		}
		s.run(4, nil)
		s.expect(12500, "12500 within 30ms")
		s.expectTimes(0, 3033, 28000)
	}
}

func TestTheTimesOfAJumpAheadAreRefused(t *testing.T) {
	const jump = 3000
	s := newStage(t)
	s.run(5, nil)
	s.run(20, ahead(jump))
	s.run(4, func(a *Answer) { ahead(jump)(a); behind(jump)(a) })
	s.expectTimes(0, 3033, 6000, 22000, 30000)
	s.expect(15000, "some clocks were wrong")
	s.expect(26900, "27000 within 106ms") // the clocks were right again, and no point had shown it
}

func TestTheSecondOfACorrectionLacksNoWrite(t *testing.T) {
	const jump = 3000
	s := newStage(t)
	s.redate = func(h *entry.Header) { h.UnixMilli += jump }
	s.run(20, ahead(jump))
	s.run(4, func(a *Answer) { ahead(jump)(a); behind(jump)(a) })
	s.expect(21900, "22000 within 3.13s")
}

func TestACorrectionThatTheFollowerMissedLacksNoWrite(t *testing.T) {
	const jump = 3000
	s := newStage(t)
	s.redate = func(h *entry.Header) { h.UnixMilli += jump }
	s.run(9, ahead(jump))
	s.run(10, away)
	s.run(4, func(a *Answer) { ahead(jump)(a); behind(jump)(a) })
	s.expect(11000, "some clocks were wrong")
}

func TestTheFollowerReachesWhatARewindDoes(t *testing.T) {
	s := newStage(t)
	wide := func(a *Answer) { a.Mark.Latest += 3_600_000 }
	if s.run(2, wide); s.Reaches != 0 {
		t.Errorf("two points reach %d", s.Reaches)
	}
	if s.run(3, wide); s.Reaches != epoch+6000 {
		t.Errorf("the history reaches %d", s.Reaches-epoch)
	}
	s.expect(Latest-epoch, "6000 within 59m59.033s")

	s.run(1, func(a *Answer) { a.Mark.Loss = 1 })
	s.copy()
	s.run(2, nil)
	s.Recorder = NewRecorder(s.Header, &cluster.Config{Groups: 1, IDRetention: time.Minute})
	if s.Recall(s.dir); s.Reaches != epoch+6000 {
		t.Errorf("in a hole, the history reaches %d", s.Reaches-epoch)
	}
	if s.run(1, nil); s.Hole == nil || *s.Hole != (Span{epoch + 6001, epoch + 9032}) {
		t.Errorf("the follower finds the hole %v", s.Hole)
	}
}

func TestARewindIntoADisputeWarns(t *testing.T) {
	s := newStage(t)
	s.run(4, nil)
	s.run(2, func(a *Answer) { a.Mark.Disputed = true })
	if s.expect(4500, "4500 within 30ms"); strings.Contains(s.said, "dispute") {
		t.Errorf("before the dispute, a rewind said %q", s.said)
	}
	if s.expect(6500, "6500 within 30ms"); !strings.Contains(s.said, "warning: the data of group 0 was in dispute") {
		t.Errorf("in the dispute, a rewind said %q", s.said)
	}
}

func TestNoTimeOfANewerLevelIsListed(t *testing.T) {
	s := newStage(t)
	s.run(4, nil)
	s.run(2, func(a *Answer) { a.Mark.Level = level.Newest + 1 })
	s.expectTimes(1, 3033, 5000)
	s.expect(6500, "run a newer holdfast")
}

func TestAPauseOfTheFollowerInMidRoundCostsNoTime(t *testing.T) {
	s := newStage(t)
	s.run(14, nil)
	s.run(1, func(a *Answer) { a.Arrived += 10 * time.Second })
	s.run(10, away)
	s.run(2, nil)
	s.expectTimes(0, 3033, 28000)
	s.expect(12500, "12500 within 30ms")
	s.expect(20500, "20500 within 30ms")
}

func TestTheOtherGroupsCanBeRewoundWhileOneHasNoLeader(t *testing.T) {
	r := NewRecorder(Header{}, &cluster.Config{Groups: 2})
	round := func(second int64, served ...string) {
		var answers []Answer
		for group, slots := range served {
			end, now := replica.Position{Term: 1, Index: 1}, epoch+1000*second
			mark := core.LogMark{End: end, Served: slots, Earliest: now, Latest: now}
			answers = append(answers, Answer{Group: group, Log: wal.Tail{Prev: end}, Mark: mark, Arrived: time.Duration(second) * time.Second})
		}
		_, _, err := r.Record(time.Duration(second)*time.Second, answers)
		must(t, err)
	}
	round(0, "0-99", "100-16383")
	r.Copied(0, Copy{After: 1})
	r.Copied(1, Copy{After: 1})
	for second := range int64(3) {
		round(1+second, "0-99", "100-16383")
	}
	reached := r.Reaches
	if reached == 0 {
		t.Fatal("no time can be had of a sound cluster")
	}
	for second := range int64(60) {
		round(4+second, "0-99")
	}
	var symptom error
	if r.Reaches == reached {
		symptom = errors.New("no time of the last minute can be had, even of the group that serves")
	}
	knownbug.Expect(t, "H1158", symptom)
}

// corrected has dates that are ahead of right clocks.
func corrected(milli int64) func(*Answer) {
	return func(a *Answer) { ahead(milli)(a); behind(milli)(a) }
}

// Added groups, whose dates were never ahead, can outnumber the others. The time is then by dates again, but has not changed.
func TestRightClocksAreNotTakenForSlowOnesWhenTheDatesTakeOver(t *testing.T) {
	const jump = 20_000
	s := newStage(t)
	s.run(5, nil)
	s.run(10, ahead(jump))
	s.run(24, corrected(jump))
	s.run(4, nil)
	s.expect(31500, "32000 within 506ms")
	s.expect(42500, "42500 within 30ms")
}

func TestTheTimesBetweenTwoJumpsAheadAreRefusedWhileTheSecondStands(t *testing.T) {
	const jump = 20_000
	for _, steps := range []int64{1, 2} {
		s := newStage(t)
		s.run(5, nil)
		s.run(5, ahead(jump/steps))
		s.run(5, ahead(jump))
		s.run(24, corrected(jump))
		s.run(4, ahead(jump))
		s.expect(4500, "4500 within 30ms")
		s.expect(33500, "has a hole there")
		if steps == 1 {
			s.expectTimes(0, 3033, 6000, 56000, 64000)
			s.run(4, corrected(jump))
			s.expect(34000, "34000 within 6ms")
		}
	}
}

func TestClocksThatAreBehindTwiceCostNoTimeBetween(t *testing.T) {
	s := newStage(t)
	for range 2 {
		s.run(19, nil)
		s.run(4, behind(10_000))
	}
	s.run(4, nil)
	s.expect(12500, "12500 within 30ms")
	s.expect(36500, "36500 within 30ms")
}

func TestTwoSmallCorrectionsCostNoTimeBetweenThem(t *testing.T) {
	s := newStage(t)
	s.run(5, corrected(20))
	s.run(20, nil)
	for drift := range int64(4) {
		s.run(3, ahead(400*(drift+1)))
	}
	s.run(4, corrected(1600))
	s.expect(15500, "15500 within 30ms")
}

func TestAJumpThatComesBackAsTheFollowerRestartsGivesNoTimes(t *testing.T) {
	const jump = 20_000
	s := newStage(t)
	s.run(5, corrected(jump))
	s.Recorder = NewRecorder(s.Header, &cluster.Config{Groups: 1, IDRetention: time.Minute})
	s.run(30, ahead(jump))
	s.run(4, corrected(jump))
	s.expect(29500, "some clocks were wrong")
}
