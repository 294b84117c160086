package wal

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// Replay rebuilds the groups' logs from segments, oldest first.
//
// Segments need not follow one another without a break, because each checkpoint
// restates everything except entries that were already applied. Whether those
// are missed is judged at the end, against the data.
type Replay struct {
	Data     map[cluster.GroupID]Progress
	Groups   GroupLogs
	Removals removals
	// Last is the mark of the last frame, or zero if there was none.
	Last        Mark
	lastSegment uint64
	Damaged     []uint64
	// Unfinished says that the frame after the last was begun, and is not whole.
	Unfinished bool
	// marksEnds says that the log must end in an endMarker. This program writes one at every level, so that it is there
	// at the moment when the level rises. Below level 4 the last write may be that of a program which writes none.
	marksEnds bool
}

// Read replays every segment over the groups' data, and changes nothing. MarksEnds says that the log must end in a marker.
// ReadFile returns a file up to its first lost sector.
func (l *Log) Read(data map[cluster.GroupID]Progress, marksEnds bool, readFile func(string) (content []byte, whole bool, err error)) (replayed *Replay, nextSegment uint64, err error) {
	numbers, err := l.Segments()
	if err != nil {
		return nil, 0, err
	}
	replayed = newReplay(data)
	replayed.marksEnds = marksEnds
	for _, number := range numbers {
		content, whole, err := readFile(l.Path(number))
		if err != nil {
			return nil, 0, err
		}
		replayed.segment(number, content)
		if !whole && !slices.Contains(replayed.Damaged, number) {
			replayed.Damaged = append(replayed.Damaged, number)
		}
	}
	return replayed, slices.Max(append(numbers, 0)) + 1, nil
}

func newReplay(data map[cluster.GroupID]Progress) *Replay {
	return &Replay{Data: data, Groups: GroupLogs{}, Removals: removals{}}
}

func (p *Replay) segment(number uint64, content []byte) {
	frames, damaged := parseSegment(content, number, p.Last.Epoch)
	rest := content
	for i, f := range frames {
		records, err := decodeRecords(f.payload)
		if err != nil {
			damaged = true
			break
		}
		records = slices.DeleteFunc(records, func(r record) bool { return p.Removals.take(&r) })
		if i == 0 {
			p.beginCheckpoint(records)
		}
		for i := range records {
			p.Groups.apply(&records[i])
		}
		p.Last, p.lastSegment = f.Mark, number
		rest, p.Unfinished = rest[frameHeaderBytes+len(f.payload):], false
	}
	if marker := endMarker(number); p.marksEnds {
		p.Unfinished = p.Unfinished || !bytes.HasPrefix(rest, marker[:])
	} else {
		p.Unfinished = p.Unfinished || beginsFrame(rest, number, Mark{p.Last.Epoch, p.Last.Sequence + 1})
	}
	if damaged {
		p.Damaged = append(p.Damaged, number)
	}
}

// beginCheckpoint forgets the groups that a checkpoint does not carry forward.
func (p *Replay) beginCheckpoint(records []record) {
	carried := GroupLogs{}
	for _, r := range records {
		if log := p.Groups[r.Group]; log != nil && !log.Dropping {
			carried[r.Group] = log
		}
	}
	p.Groups = carried
}

// Loss says what the replay shows to be missing, if anything. Damage before the
// last checkpoint loses no vote state, and no entry that was yet to be applied.
func (p *Replay) Loss() string {
	for _, number := range p.Damaged {
		if number >= p.lastSegment {
			return fmt.Sprintf("segment %d of the log is damaged", number)
		}
	}
	if p.Last.Epoch == 0 {
		return "the log is missing"
	}
	return ""
}

// replicas joins the logs to the data, and marks every replica if suspect.
func (p *Replay) Replicas(suspect bool) []replica.Saved {
	for group, data := range p.Data {
		if p.Groups[group] == nil {
			p.Groups.of(group).Vote.Term = data.Applied.Term
		}
	}
	var replicas []replica.Saved
	for _, group := range slices.Sorted(maps.Keys(p.Groups)) {
		log := p.Groups[group]
		data, found := p.Data[group]
		if !found {
			data = log.Reached
		}
		log.Vote.Suspect = log.Vote.Suspect || suspect
		log.installed, log.Reached = data.Applied, data
		if len(log.Entries) > 0 && log.Prev.Index > data.Applied.Index {
			// Nothing leads from the data to the log, so something between them was lost.
			log.Entries, log.Vote.Suspect = nil, true
		}
		if len(log.Entries) == 0 {
			log.Prev = data.Applied
		}
		replicas = append(replicas, replica.Saved{
			Group: group, VoteState: log.Vote, Commit: log.commit,
			Applied: data.Applied, Members: data.Members, DataLost: !found && data.Applied.Index > 0,
			Prev: log.Prev, Entries: slices.Clone(log.Entries),
		})
	}
	return replicas
}

// HasRunInDoubt reports whether some replica is suspect, and has got beyond what Init or Restore wrote. Some start has then written the record.
func (p *Replay) HasRunInDoubt() bool {
	for _, log := range p.Groups {
		if log.Vote.Suspect && log.Vote.Term > cluster.FoundingIndex {
			return true
		}
	}
	return false
}
