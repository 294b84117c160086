package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/admin/history"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// TestHistoriesRewindAmongFaults keeps a history while slots move and anything fails, the follower included. It then
// rewinds that to random moments, with the product's own code, and holds each result against what the clients saw.
func TestHistoriesRewindAmongFaults(t *testing.T) {
	var tried, judged, late atomic.Int64
	sweep(t, 200, 3, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		random := rand.New(rand.NewPCG(uint64(seed), 2))
		o.Groups, o.Nodes, o.Spares = pick(random, 2, 3), max(o.Nodes, o.Replicas+o.Spares), 0
		o.ArchiveBytes = pick(random, 0, 1<<20, 1<<20, 1<<20)
		if o.ArchiveBytes == 0 {
			o.TailBytes = 0 // the default, or nearly every second would be a hole
		}
		c, faults, clients := startSchedule(o, theme, trace)
		clients.SlotsMove = true
		f := startFollowing(c, t.TempDir())
		defer os.RemoveAll(string(f.dir))
		s := &spanners{Clients: clients, faults: faults}
		f.bank = s.startPairs(2)
		if moves := c.WatchMoves(); seed%2 == 0 {
			keepMoving(moves, &f.stopped)
		}
		c.ExpectRecovery(SettleWithin)
		c.Run(2 * time.Second)
		for range 2 {
			faults.begin()
			c.Run(c.about(5 * time.Second))
			faults.end()
			c.Run(c.upTo(2 * time.Second))
		}
		c.ExpectRecovery(SettleWithin)
		if before := f.points; !c.RunUntil(time.Minute, func() bool { return f.points > before+4 }) {
			c.Missf("the history stands still, long after the last fault")
		}
		f.stopped, s.stopped = true, true
		c.Run(2 * AnswerWithin)
		expectNoLoans(c, 20*time.Second)
		clients.Audit()
		f.rewindAtRandom(4)
		tried.Add(4)
		judged.Add(int64(f.judged))
		late.Add(int64(f.late))
		return c.Err()
	})
	summarize(t, "%d of %d rewinds gave a backup, and %d of those were uncertain by over a second", judged.Load(), tried.Load(), late.Load())
}

// Each group has nodes of its own, whose clocks are all wrong alike, and jump. So dates order nothing, and only the
// causes that steps name keep a transfer whole. Errors within a date's own uncertainty cannot be seen, and the larger ones can.
func TestARewindHoldsNoHalfOfACommandWhateverTheClocks(t *testing.T) {
	var judged, halves atomic.Int64
	sweep(t, 32, 3, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Nodes: 9, Groups: 3, Replicas: 3, Grain: time.Millisecond, Trace: trace})
		skew := func() {
			for g := range cluster.GroupID(c.Config.Groups) {
				wrongBy := c.upTo([]time.Duration{0, 30 * time.Millisecond, time.Second, 30 * time.Millisecond}[seed%4])
				for _, n := range voters(c, g) {
					n.SetWallError(wrongBy)
				}
			}
		}
		skew()
		c.ExpectRecovery(SettleWithin)
		f, s := startFollowing(c, t.TempDir()), &spanners{Clients: c.StartClients(time.Second), faults: newFaults(c, anything)}
		defer os.RemoveAll(string(f.dir))
		f.bank = s.startPairs(6)
		c.Run(6 * time.Second)
		skew() // a jump only widens the bounds
		c.Run(3 * time.Second)
		if f.stopped, s.stopped = true, true; seed%4 != 0 {
			f.steppers = nil // the time is promised only while most clocks are right
		}
		f.rewindAtRandom(20)
		judged.Add(int64(f.judged))
		halves.Add(int64(f.bank.mended))
		return c.Err()
	})
	summarize(t, "%d rewinds, of which %d had a transfer to finish", judged.Load(), halves.Load())
}

// A follower that is away for longer than memory holds the log finds it in the archive. One that keeps up causes no archiving.
func TestTheLogIsHeldForAFollowerThatIsAway(t *testing.T) {
	c := New(Options{Seed: 1, TailBytes: 1 << 20, ArchiveBytes: 64 << 20})
	c.ExpectRecovery(SettleWithin)
	f := startFollowing(c, t.TempDir())
	f.steady = true
	c.Run(10 * time.Second)
	if archived := c.Leader(0).archivedBytes(); archived > 0 {
		t.Errorf("%d bytes were archived for a follower that keeps up", archived)
	}
	run := f.recorder.Tracks[0].Run
	f.awayUntil = c.Now() + 20*time.Second
	for range 200 {
		c.Leader(0).Submit("SET", "large", string(make([]byte, 16<<10)))
		c.Run(100 * time.Millisecond)
	}
	absent := c.Wall().UnixMilli() - 10_000
	c.Run(10 * time.Second)
	if f.stopped = true; f.recorder.Tracks[0].Run != run || c.Leader(0).archivedBytes() > 0 {
		t.Errorf("the log broke off, or the leader has kept %d bytes in its archive", c.Leader(0).archivedBytes())
	}
	if f.rewindTo(absent); f.judged != 1 || f.late != 0 || c.Err() != nil {
		t.Errorf("a time in the follower's absence was refused, or was uncertain: %v", c.Err())
	}
}

// The follower tells the other replicas how far it has come, so whichever leads next goes on holding the log.
func TestTheLogIsHeldThroughAFailoverWhileTheFollowerIsAway(t *testing.T) {
	if err := failOverInAnAbsence(t, false); err != nil {
		t.Error(err)
	}
}

func TestTheLogIsHeldByALeaderThatRestartedWhileTheFollowerWasAway(t *testing.T) {
	knownbug.Expect(t, "H1157", failOverInAnAbsence(t, true))
}

// failOverInAnAbsence changes the leader while the follower is away, and reports whether the log broke off. The other voters may restart first.
func failOverInAnAbsence(t *testing.T, restarts bool) error {
	c := New(Options{Seed: 1, TailBytes: 1 << 20, ArchiveBytes: 64 << 20})
	c.ExpectRecovery(SettleWithin)
	f := startFollowing(c, t.TempDir())
	f.steady = true
	c.Run(5 * time.Second)
	run, saved := f.recorder.Tracks[0].Run, f.recorder.LastOf(0).Index
	for _, n := range voters(c, 0) {
		n.Do(func(h *core.Core) { _, _ = h.Replicas.OpenLog(0, saved) }) // all but the leader refuse to answer
	}
	c.Run(5 * time.Second)
	f.awayUntil = c.Now() + 30*time.Second
	for _, n := range voters(c, 0) {
		if restarts && n != c.Leader(0) {
			n.Stop()
			c.Run(time.Second)
			n.Start()
			c.Run(time.Second)
		}
	}
	for i := range 200 {
		if leader := c.Leader(0); leader != nil && i == 100 {
			leader.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(0, 0) })
		}
		c.Node(1).Submit("SET", "large", string(make([]byte, 16<<10)))
		c.Run(100 * time.Millisecond)
	}
	c.Run(20 * time.Second)
	if f.stopped = true; c.Leader(0).archivedBytes() > 0 || c.Err() != nil {
		t.Errorf("the leader has kept %d bytes in its archive: %v", c.Leader(0).archivedBytes(), c.Err())
	}
	if f.recorder.Tracks[0].Run != run {
		return errors.New("the log broke off")
	}
	return nil
}

// startPairs has clients that each set two accounts of their own to opposite sums, without a break. So some are always half done.
func (s *spanners) startPairs(count int) *bank {
	b, c := &bank{spanners: s}, s.cluster
	for i := range count {
		from, to := fmt.Sprint(c.Tag(cluster.GroupID(i%c.Config.Groups)), "pair", i), fmt.Sprint(c.Tag(cluster.GroupID((i+1)%c.Config.Groups)), "pair", i)
		b.accounts = append(b.accounts, from, to)
		var next func()
		next = func() {
			if b.transfers++; !s.stopped {
				s.run([]string{"MSET", from, strconv.Itoa(-b.transfers), to, strconv.Itoa(b.transfers)}, false, func(*exchange) { c.After(c.upTo(30*time.Millisecond), next) })
			}
		}
		next()
	}
	return b
}

// following is an operator who keeps a history as package backup does, over slow and uneven connections.
type following struct {
	*backups
	dir      history.Dir
	recorder *history.Recorder
	copied   []func() // to be noted between rounds
	steppers []*stepper
	bank     *bank // may be nil
	// steady is a follower that never restarts of its own accord.
	steady       bool
	awayUntil    time.Duration
	points, late int
	// wallError is that of the follower's own wall clock.
	wallError time.Duration
	// untimed lists times at which the clocks were wrong, so that a rewind promises only to be whole.
	untimed []history.Span
}

// stepper is a client that counts up in one city. It notes when each step was first sent, and when it was acknowledged.
type stepper struct {
	key                string
	sent, acknowledged []time.Time
}

func startFollowing(c *Cluster, dir string) *following {
	f := &following{backups: &backups{Cluster: c}, dir: history.Dir(dir), recorder: history.NewRecorder(history.Header{}, c.Config)}
	for g := range cluster.GroupID(c.Config.Groups) {
		f.steppers = append(f.steppers, &stepper{key: c.Tag(g) + "tally"})
		f.count(f.steppers[g])
	}
	f.round()
	return f
}

func (f *following) count(k *stepper) {
	if f.stopped {
		return
	}
	if len(k.sent) == len(k.acknowledged) {
		k.sent = append(k.sent, f.Wall())
	}
	call, ended := pick(f.random, f.nodes...).Submit("ZADD", k.key, "GT", strconv.Itoa(len(k.sent)), "steps"), false
	end := func() {
		if wait := 20 * time.Millisecond; !ended {
			if ended = true; call.Served() {
				k.acknowledged, wait = append(k.acknowledged, f.Wall()), f.upTo(30*time.Millisecond)
			}
			f.After(wait, func() { f.count(k) })
		}
	}
	if call.Done = end; call.Ended {
		end()
	}
	f.After(500*time.Millisecond, end) // it tries another node
}

func (f *following) delay() time.Duration {
	return f.upTo(pick(f.random, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond))
}

// afterRead has any node that believes that it leads a group read the whole of it, and calls then if that succeeds.
func (f *following) afterRead(g cluster.GroupID, saved uint64, then func(*process, core.LogSource, core.LogMark)) {
	leaders := slices.DeleteFunc(slices.Clone(f.nodes), func(n *Node) bool { return n.Leads(g) == 0 })
	if len(leaders) == 0 {
		return
	}
	n := pick(f.random, leaders...)
	n.Do(func(h *core.Core) {
		source, err := h.Replicas.OpenLog(g, saved)
		if err != nil {
			return
		}
		p := n.process
		mark := func(*core.Core) {
			if mark, err := source.Mark(f.Config.Groups); err == nil && n.process == p {
				then(p, source, mark)
			}
		}
		h.Origin.SubmitTo(g, kv.AskOwnership(g, f.Config.Groups), ifServed{then: func() { f.After(0, func() { n.Do(mark) }) }})
	})
}

type ifServed struct {
	unheard
	then func()
}

func (w ifServed) Answer(reply []byte, _ core.Ending) {
	if reply[0] != '-' {
		w.then()
	}
}

func (f *following) round() {
	if f.stopped {
		return
	} else if f.Now() < f.awayUntil {
		f.After(min(f.awayUntil-f.Now(), time.Second), f.round)
		return
	}
	var answers []history.Answer
	asked, ended := f.Now(), false
	end := func() {
		if !ended {
			ended = true
			f.record(asked, answers)
			f.After(f.upTo(time.Second), f.round)
		}
	}
	open := f.Described().GroupsThatAre(cluster.GroupOpen)
	for _, group := range f.Described().GroupsThatAre(cluster.GroupRemoved) {
		f.recorder.Forget(group)
	}
	for _, group := range open {
		g, after, reads := cluster.GroupID(group), f.recorder.LastOf(group), pick(f.random, 1, 100, 100, 100)
		f.After(f.delay(), func() {
			f.afterRead(g, after.Index, func(p *process, source core.LogSource, mark core.LogMark) {
				mark.Stamp(after, func(index uint64) []*raftpb.Entry {
					_, entries, _ := source.After(index, 1)
					return entries
				})
				a := history.Answer{Group: group, Mark: mark}
				a.Log.Prev, a.Log.Entries = mark.Gather(after, func(index uint64) (replica.Position, []*raftpb.Entry, bool) {
					prev, entries, err := source.After(index, 32<<10)
					if prev.Index == 0 {
						prev, entries = p.archives.of(g).read(index)
					}
					reads--
					return prev, entries, err == nil && reads >= 0
				})
				f.After(f.delay(), func() {
					a.Arrived, a.Wall = f.Now(), f.Wall().Add(f.wallError).UnixMilli()
					if answers = append(answers, a); len(answers) == len(open) {
						end()
					}
				})
			})
		})
	}
	f.After(history.MarkLimit, end)
}

func (f *following) save(path string, contents []byte) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, contents, 0o600)); err != nil {
		f.Failf("%v", err)
	}
}

// record sometimes crashes before the segment is saved, and goes on from the files.
func (f *following) record(asked time.Duration, answers []history.Answer) {
	segment, broken, err := f.recorder.Record(asked, answers)
	if err != nil {
		f.Failf("%v", err)
	}
	f.Tracef("the history has segment %d, point %+v, and holes in %v", f.recorder.Sequence, f.recorder.Point, broken)
	if !f.steady && f.chance(0.05) {
		f.restart()
		f.awayUntil = f.Now() + f.upTo(3*time.Second)
		return
	}
	f.save(f.dir.SegmentPath(f.recorder.Sequence), segment)
	if f.recorder.Point.Sequence == f.recorder.Sequence {
		f.points++
	}
	for _, note := range f.copied {
		note()
	}
	f.copied = nil
	for _, group := range slices.Sorted(maps.Keys(f.recorder.Tracks)) {
		if f.recorder.Tracks[group].Copy.After == 0 || f.chance(0.1) {
			f.copy(group)
		}
	}
}

func (f *following) restart() {
	last, err := f.dir.Last()
	if err != nil {
		f.Failf("%v", err)
	}
	f.recorder, f.copied = history.NewRecorder(last, f.Config), nil
	f.recorder.Recall(f.dir)
}

func (f *following) copy(group int) {
	recorder, g, made := f.recorder, cluster.GroupID(group), history.Copy{After: f.recorder.Sequence}
	f.After(f.delay(), func() {
		f.afterRead(g, 0, func(p *process, _ core.LogSource, _ core.LogMark) {
			m := p.machine(g)
			m.queue(func() {
				if d := m.saved().clone(); !d.lost && recorder == f.recorder {
					var file bytes.Buffer
					_ = storage.WriteSnapshot(&file, g, wal.Progress{Applied: d.applied, Members: d.members}, d.store) // both are in memory
					f.save(f.dir.CopyPath(group, made), file.Bytes())
					f.copied = append(f.copied, func() { recorder.Copied(group, made) })
				}
			})
		})
	})
}

// rewindAtRandom chooses among the times that verify says can be had.
func (f *following) rewindAtRandom(times int) {
	found, err := f.dir.Verify(context.Background())
	if err != nil || len(found.Damage) > 0 {
		f.Failf("verify gave %v, %v", found, err)
		return
	}
	for i := 0; i < times && len(found.Spans) > 0; i++ {
		span := pick(f.random, found.Spans...)
		f.rewindTo(span.From + f.random.Int64N(span.To-span.From+1))
	}
}

func (f *following) tryRewind(unixMilli int64) (*history.Rewound, map[int]*kv.MemoryStore, error) {
	stores := map[int]*kv.MemoryStore{}
	made, err := history.Rewinding{From: f.dir, To: unixMilli, Scratch: string(f.dir), Parallel: 1, Say: func(string, ...any) {}, Save: func(data *storage.Scratch) error {
		store := kv.NewMemoryStore()
		stores[int(data.Group)] = store
		return data.Scan(nil, nil, func(key, value []byte) bool { store.Set(key, value); return true })
	}}.Run(context.Background())
	f.Tracef("rewinding to %s gave %+v, %v", history.FormatTime(unixMilli), made, err)
	return made, stores, err
}

// rewindTo is for a time that is listed, and so must be had.
func (f *following) rewindTo(unixMilli int64) {
	made, stores, err := f.tryRewind(unixMilli)
	if err != nil {
		f.Failf("%v", err)
		return
	}
	unixMilli = made.To.UnixMilli()
	if f.judged++; made.Uncertainty > time.Second {
		f.late++
	}
	owners := map[int]*kv.MemoryStore{}
	for city := range cluster.GroupID(f.Config.Groups) {
		for group, slots := range made.Slots {
			if slots.Has(f.slotOfTag(city)) {
				owners[f.slotOfTag(city)] = stores[group]
			}
		}
	}
	if f.bank != nil {
		f.bank.judgeCut(owners)
	}
	if holdsTime(f.untimed, unixMilli) {
		return
	}
	for _, k := range f.steppers {
		steps := f.score(owners[cluster.Slot([]byte(k.key))], k.key, "steps")
		least, _ := slices.BinarySearchFunc(k.acknowledged, made.To, time.Time.Compare)
		most, _ := slices.BinarySearchFunc(k.sent, made.To.Add(made.Uncertainty+time.Nanosecond), time.Time.Compare)
		if steps < least || steps > most {
			f.Failf("rewound to %s within %s, %s has %d steps; want from %d to %d", history.FormatTime(unixMilli), made.Uncertainty, k.key, steps, least, most)
		}
	}
}

func holdsTime(spans []history.Span, unixMilli int64) bool {
	return slices.ContainsFunc(spans, func(s history.Span) bool { return s.From <= unixMilli && unixMilli <= s.To })
}
