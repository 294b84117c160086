package keyspace

import (
	"bytes"
	"encoding/binary"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// A Cursor says how far some slots have been copied. It is the next store key to look at, and is
// empty at first. The journal sorts last, so a copy takes the pairs and then replays the journal.
//
// Each piece of a copy may be read from any replica, at any time after the journal was opened. A key
// that has not changed since then is right in the first pass. Any other is sent again for its
// last edit, with the value that it has then, which is its last.
type Cursor []byte

// InJournal reports whether the first pass is over.
func (c Cursor) InJournal() bool { return len(c) == 1+8 && c[0] == SpaceJournal }

// JournalStart returns the cursor at the end of the first pass.
func JournalStart() Cursor { return journalKey(0) }

func (c Cursor) offset() int64 { return int64(binary.BigEndian.Uint64(c[1:])) }

// Beside its bytes, an Export pays these for the time that it takes, here and at the other end.
const pairCost, skipCost, rangeCost = 64, 16, 512

// Export reads a piece of a copy.
type Export struct {
	Cursor Cursor
	// IDsBefore is after the date of every request ID that is older than the journal. Without it, a
	// slow first pass would chase new IDs for ever.
	IDsBefore int64
	// Until, if set, is a key at which the first pass stops, however much is left of the budget.
	Until Cursor
	// Budget is about how many more bytes to read. The last pair may overdraw it.
	Budget int
	// Edits is what has been read, for an Import.
	Edits []byte
	// SendsOnce passes over a listed change if the same key is soon listed again. It is set from the fifth level on.
	SendsOnce bool
	// BeforeLoans is set below the sixth level, where no budget is spent on looking for any.
	BeforeLoans bool
	// OnlyReads leaves Edits empty.
	OnlyReads bool
	// Backlog is about how many more bytes would make the copy whole. It is zero unless SendsOnce has had the journal's end in sight.
	Backlog int
}

// Restart makes the piece the first of a new copy, which replaces the one so far.
func (e *Export) Restart() {
	e.Cursor, e.Edits = nil, appendEdit(e.Edits, editFlush, nil, nil)
}

// Left returns how many bytes of a journal lie after the cursor.
func (e *Export) Left(j *Journal) int64 {
	if !e.Cursor.InJournal() {
		return j.end
	}
	return j.end - e.Cursor.offset()
}

// Read goes on until the budget is spent, the cursor is at Until, or the copy is whole.
func (e *Export) Read(j *Journal) error {
	if !e.Cursor.InJournal() {
		for _, r := range e.travellingRanges(j.slots) {
			if err := e.readRange(j, r); err != nil || bytes.Compare(e.Cursor, r.End) < 0 {
				return err
			}
		}
		e.Cursor = journalKey(0)
	}
	if e.SendsOnce {
		return e.replayOnce(j)
	}
	return e.replay(j)
}

// travellingRanges lists, in order, the ranges of the store that may have pairs of some slots.
func (e *Export) travellingRanges(slots *cluster.SlotSet) (ranges []Read) {
	for _, space := range [...]byte{SpaceInternalID, SpaceRecord, SpaceMember, SpaceClientID, SpaceLoans, SpaceWatches} {
		if space == SpaceInternalID || space == SpaceClientID { // which are in order of date
			ranges = append(ranges, Read{[]byte{space}, IDsFrom(space, e.IDsBefore)})
		} else if space != SpaceLoans || !e.BeforeLoans {
			ranges = append(ranges, rangesOf(space, slots)...)
		}
	}
	return ranges
}

func rangesOf(space byte, slots *cluster.SlotSet) (ranges []Read) {
	for first, last := range slots.Runs() {
		ranges = append(ranges, Read{RangeOf(space, first).Key, RangeOf(space, last).End})
	}
	return ranges
}

// RangeOf bounds the store keys that a slot has in a space which is in order of slot.
func RangeOf(space byte, slot int) Read {
	start := func(slot int) []byte { return binary.BigEndian.AppendUint16([]byte{space}, uint16(slot)) }
	return Read{start(slot), start(slot + 1)}
}

func (e *Export) readRange(j *Journal, r Read) error {
	if len(e.Until) > 0 && bytes.Compare(e.Until, r.End) < 0 {
		r.End = e.Until
	}
	if e.Budget <= 0 || bytes.Compare(e.Cursor, r.End) >= 0 {
		return nil
	}
	if r.Key, e.Cursor = laterKey(r.Key, e.Cursor), r.End; bytes.Compare(r.Key, r.End) > 0 {
		return nil
	}
	sound := true
	err := j.Scan(r.Key, r.End, func(key, value []byte) bool {
		if !IsIDPage(key) {
			e.addIfCovered(j, key, value)
		} else if sound = IDPage(value).IsSound(); !sound {
			return false
		} else {
			for key, value := range IDPage(value).Pairs(key) {
				e.addIfCovered(j, key, value)
			}
		}
		if e.Budget <= 0 {
			e.Cursor = append(bytes.Clone(key), 0)
		}
		return e.Budget > 0
	})
	if e.Budget -= rangeCost; !sound {
		return ErrCorrupt
	}
	return err
}

func (e *Export) addIfCovered(j *Journal, key, value []byte) {
	if e.Budget -= skipCost; j.covers(key) {
		e.add(editSet, key, value)
	}
}

func (e *Export) add(kind uint64, key, value []byte) {
	if e.Budget -= len(key) + len(value) + pairCost; !e.OnlyReads {
		e.Edits = appendEdit(e.Edits, kind, key, value)
	}
}

func (e *Export) replay(j *Journal) error {
	offset := e.Cursor.offset()
	listed, err := j.read(offset, e.Budget)
	r, sent := wire.NewReader(listed), map[string]bool{}
	for err == nil && r.More() && e.Budget > 0 {
		switch kind, key, value := readEdit(r); {
		case r.Failed():
			return ErrCorrupt
		case kind != editSet:
			e.add(kind, key, value)
			clear(sent) // it may delete them
		case sent[string(key)]:
			e.Budget -= skipCost
		default:
			sent[string(key)] = true
			err = e.addPresent(j, key)
		}
	}
	e.Cursor = journalKey(offset + int64(len(listed)-len(r.Peek())))
	return err
}

func (e *Export) addPresent(store Store, key []byte) error {
	value, found, err := store.Get(key)
	e.addChange(key, value, found)
	return err
}

func (e *Export) addChange(key, value []byte, found bool) {
	if found {
		e.add(editSet, key, value)
	} else {
		e.add(editDelete, key, nil)
	}
}

// read returns the edits from an offset to the end of a row: at least so many bytes, if there are as many.
func (j *Journal) read(offset int64, size int) (edits []byte, err error) {
	if offset >= j.end || size <= 0 {
		return nil, nil
	}
	whole := true
	err = j.Scan(journalKey(offset+1), journalKey(j.end+1), func(key, row []byte) bool {
		wanted := Cursor(key).offset() - offset - int64(len(edits))
		if whole = wanted <= int64(len(row)); whole {
			edits = append(edits, row[len(row)-int(wanted):]...)
		}
		return whole && len(edits) < size
	})
	if err == nil && (!whole || len(edits) == 0) {
		err = ErrCorrupt
	}
	return edits, err
}
