package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// Disk is the file system, with the store's policy for errors.
type Disk interface {
	vfs.FS
	SyncDir(name string) error
	// BreakOn ends all writing for good, unless the cause is nil.
	BreakOn(cause error) error
}

// Seal is told how far the log has come, after each sync.
type Seal interface{ Set(Mark) error }

// Log is the log of all a node's groups.
//
// Every segment opens with a checkpoint: each group's vote state, its progress, and the
// entries that it had not yet applied. Once Pebble has flushed after that moment, the
// older segments hold nothing that is needed, whatever any group is doing.
type Log struct {
	// SegmentBytes is the size at which the log moves to a new segment. It must be set before Start.
	SegmentBytes int64

	disk    Disk
	dir     string
	seal    Seal
	halfway chan struct{}
	// reached is the furthest progress that each group has written to Pebble, flushed or not.
	reached [cluster.GroupIDs]atomic.Pointer[Progress]

	// filledBytes is what filled last returned, for those that cannot wait for the lock.
	filledBytes atomic.Int64
	sequence    atomic.Uint64
	syncs       atomic.Uint64
	syncTime    atomic.Int64
	syncedBytes atomic.Uint64

	mu            sync.Mutex
	epoch         uint64
	groups        GroupLogs
	removals      removals
	blank         *BlankRun // nil once the log is not blank
	current, next *segment
	// checkpointEnd is not counted toward a segment's size, or a large
	// checkpoint would call for another at once.
	checkpointEnd int64
	nextAsked     bool
	encoded       []byte
	err           error
}

// New returns the log in a directory. It takes no write before Start.
func New(disk Disk, dir string) *Log {
	return &Log{disk: disk, dir: dir, halfway: make(chan struct{}, 1), groups: GroupLogs{}, removals: removals{}}
}

// Halfway delivers a signal when the next segment will soon be wanted, for which the caller must Truncate.
func (l *Log) Halfway() <-chan struct{} { return l.halfway }

// Epoch names the log's present history.
func (l *Log) Epoch() uint64 { return l.epoch }

// Sequence counts the log's syncs, across restarts.
func (l *Log) Sequence() uint64 { return l.sequence.Load() }

// Syncs returns how often this process has synced the log, how long that took, and the bytes of the records.
func (l *Log) Syncs() (count uint64, took time.Duration, bytes uint64) {
	return l.syncs.Load(), time.Duration(l.syncTime.Load()), l.syncedBytes.Load()
}

// Path returns the name of a segment's file.
func (l *Log) Path(number uint64) string {
	return l.disk.PathJoin(l.dir, fmt.Sprintf("%010d.log", number))
}

// Reach lets the log forget a group's entries up to a point. Only the group's own
// goroutine may call it. The point never moves back, although the data does when a
// replica that had lost it is given a snapshot from before the end of its log.
func (l *Log) Reach(group cluster.GroupID, at Progress) {
	if at.Applied.Index >= l.ReachedBy(group).Applied.Index {
		l.reached[group].Store(&at)
	}
}

// ReachedBy returns the furthest point that Reach has been given for a group.
func (l *Log) ReachedBy(group cluster.GroupID) Progress {
	if at := l.reached[group].Load(); at != nil {
		return *at
	}
	return Progress{}
}

// Segments returns the numbers of the segments on disk, in order.
func (l *Log) Segments() ([]uint64, error) {
	names, err := l.disk.List(l.dir)
	var numbers []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, ".log")
		if number, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// Resume makes the log go on from what a replay has found, and from what is later done to that.
func (l *Log) Resume(replayed *Replay) {
	l.groups, l.removals = replayed.Groups, replayed.Removals
}

// Found gives a log that has yet to start a new replica, which is suspect and whose data is at a point.
func (l *Log) Found(group cluster.GroupID, at Progress) {
	l.Reach(group, at)
	start := at.Applied
	l.groups[group] = &GroupLog{Tail: Tail{Prev: start}, Vote: replica.VoteState{Term: start.Term, Suspect: true}, commit: start.Index, installed: start}
}

// Start begins a segment of the given number with a checkpoint. Blank is nil unless the log is in such a run. A
// segment that an earlier process wrote is never added to, since its tail may
// be torn, or may have reached only the page cache.
func (l *Log) Start(number uint64, from Mark, seal Seal, blank *BlankRun) (err error) {
	l.epoch, l.seal, l.blank = from.Epoch, seal, blank
	l.sequence.Store(from.Sequence)
	if l.next, err = openSegment(l.disk, l.Path(number), number); err != nil {
		return err
	}
	return l.append()
}

var spareRecords = sync.Pool{New: func() any { return new([]record) }}

// Append makes writes durable, all at once. With none it only syncs an empty frame. Any error is final.
func (l *Log) Append(writes []replica.Write) error {
	records := spareRecords.Get().(*[]record)
	for _, write := range writes {
		*records = appendRecords(*records, write)
	}
	err := l.append(*records...)
	clear(*records)
	*records = (*records)[:0]
	spareRecords.Put(records)
	return err
}

// NoteInstalled records that a group's data has durably reached a point, by a snapshot.
func (l *Log) NoteInstalled(group cluster.GroupID, at Progress) error {
	l.Reach(group, at)
	return l.append(
		record{kind: recordInstalled, Write: replica.Write{Group: group, Prev: at.Applied}},
		record{kind: recordReached, Write: replica.Write{Group: group}, reached: l.ReachedBy(group)})
}

// BeginDrop records that a group's data is about to be removed, so that a start can finish that.
func (l *Log) BeginDrop(group cluster.GroupID) error {
	return l.append(record{kind: recordDropping, Write: replica.Write{Group: group}})
}

// EndDrop forgets a group whose data has been removed.
func (l *Log) EndDrop(group cluster.GroupID) error {
	l.reached[group].Store(nil)
	return l.append(record{kind: recordDropped, Write: replica.Write{Group: group}})
}

// append makes records durable, as one frame, and then moves the seal.
func (l *Log) append(records ...record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = l.appendFrame(records)
	}
	return l.err
}

func (l *Log) appendFrame(records []record) error {
	encoded := l.encoded[:0]
	for i := range records {
		encoded = records[i].append(encoded)
	}
	if cap(encoded) <= keptBufferBytes {
		l.encoded = encoded
	}
	payload := pieces(func(visit func([]byte)) { visit(encoded) })
	if l.next != nil && (l.current == nil || l.filled() >= l.SegmentBytes) {
		payload = l.roll(payload)
	}
	if l.blank != nil && slices.ContainsFunc(records, record.endsBlankRun) {
		l.blank = nil
	}
	if err := l.sync(payload); err != nil {
		return err
	}
	// Not before now, since a checkpoint reads the groups while it is written.
	for i := range records {
		r := &records[i]
		if !l.removals.take(r) {
			l.groups.apply(r)
		}
		if log := l.groups[r.Group]; log != nil {
			log.trim(l.ReachedBy(r.Group).Applied.Index)
		}
	}
	l.filledBytes.Store(l.filled())
	if !l.nextAsked && l.filled() >= l.SegmentBytes/2 {
		l.nextAsked = true
		l.halfway <- struct{}{} // has room: the last request was served before the last roll
	}
	return nil
}

func (l *Log) filled() int64 {
	if l.current.ended {
		return l.SegmentBytes
	}
	return l.current.used - l.checkpointEnd
}

// Position returns the segment that is being written, and how much of it is synced.
func (l *Log) Position() (number uint64, used int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current.number, l.current.used
}

// EndSegment makes a segment count as full, if it is still being written.
func (l *Log) EndSegment(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current.ended = l.current.ended || l.current.number == number
}

// roll moves to the next segment, which is already open, and puts its checkpoint
// before some records. They share a frame, so it costs no sync.
func (l *Log) roll(records pieces) pieces {
	if l.current != nil {
		_ = l.current.file.Close() // everything in it is synced
		l.next.buffer = l.current.buffer[:0]
	}
	l.current, l.next, l.nextAsked = l.next, nil, false
	for group, log := range l.groups {
		log.Reached = l.ReachedBy(group)
		log.trim(log.Reached.Applied.Index)
	}
	l.checkpointEnd = int64(pieces(l.checkpoint).length())
	return func(visit func([]byte)) {
		l.checkpoint(visit)
		records(visit)
	}
}

func (l *Log) checkpoint(visit func([]byte)) {
	l.groups.checkpoint(visit)
	l.removals.checkpoint(visit)
}

func (l *Log) sync(payload pieces) error {
	began, before := time.Now(), l.current.used
	reached := Mark{Epoch: l.epoch, Sequence: l.sequence.Load() + 1}
	if err := l.current.write(reached, payload); err != nil {
		return err
	}
	if err := l.seal.Set(l.blank.sealed(reached)); err != nil {
		return l.disk.BreakOn(err)
	}
	l.sequence.Store(reached.Sequence)
	l.syncs.Add(1)
	l.syncTime.Add(int64(time.Since(began)))
	l.syncedBytes.Add(uint64(l.current.used - before - frameHeaderBytes))
	return nil
}

// Truncate removes the segments before the current one, and recycles the last
// of them as the next. Pebble must have flushed since the current one began.
func (l *Log) Truncate() error {
	older, err := l.KeepNewest(2)
	if err != nil {
		return err
	}
	number := older[len(older)-1] + 1
	if len(older) > 1 {
		if err := l.recycle(older[0], number); err != nil {
			return err
		}
	}
	next, err := openSegment(l.disk, l.Path(number), number)
	if err == nil {
		err = next.markEnd() // or a wiped first frame would look like a segment that was never begun
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next = next
	return err
}

// KeepNewest removes all but the newest segments, and returns those.
func (l *Log) KeepNewest(count int) ([]uint64, error) {
	numbers, err := l.Segments()
	for ; err == nil && len(numbers) > count; numbers = numbers[1:] {
		err = l.disk.Remove(l.Path(numbers[0]))
	}
	return numbers, err
}

// DiskBytes is the size of the log's files.
func (l *Log) DiskBytes() (total uint64) {
	numbers, _ := l.Segments()
	for _, number := range numbers {
		if info, err := l.disk.Stat(l.Path(number)); err == nil {
			total += uint64(info.Size())
		}
	}
	return total
}

// Close makes every later write fail with a reason. It waits for one that is under way.
func (l *Log) Close(reason error) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.err = reason
	for _, s := range []*segment{l.current, l.next} {
		if s != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}

// TailOf returns a group's entries from its last batch on, and perhaps some earlier ones.
func (l *Log) TailOf(group cluster.GroupID) Tail {
	l.mu.Lock()
	defer l.mu.Unlock()
	if log := l.groups[group]; log != nil {
		return Tail{log.Prev, slices.Clone(log.Entries)}
	}
	return Tail{}
}

// RollNearness rises from 0 to 1 near the end of a segment. The next one begins with a copy of every entry that is not in a batch.
func (l *Log) RollNearness() float64 {
	return float64(16*l.filledBytes.Load()-13*l.SegmentBytes) / float64(3*l.SegmentBytes)
}
