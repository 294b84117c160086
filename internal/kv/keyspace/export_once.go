package keyspace

import "github.com/tarrow/holdfast/internal/wire"

const (
	// lookAhead is how many bytes of the journal beyond its budget a piece searches for later changes.
	lookAhead = 64 << 10
	// These bound the values that overdraw one piece's budget. The first may have any size.
	maxOverdrafts, maxOverdrawn = 4, 1 << 20
	// maxBacklog bounds what is read to measure a backlog.
	maxBacklog = 32 << 20
)

// replayOnce is replay that sends a key only for the last change in sight. A value that overdraws the budget
// does not end the piece, or the copy of a slot in which that value keeps changing would never be whole.
func (e *Export) replayOnce(j *Journal) error {
	if e.Budget <= 0 {
		return nil
	}
	offset := e.Cursor.offset()
	listed, err := j.read(offset, e.Budget+lookAhead)
	if err == nil {
		err = e.addLastChanges(j, listed)
	}
	if err == nil && offset+int64(len(listed)) == j.end {
		e.Backlog, err = measure(j, listed[e.Cursor.offset()-offset:])
	}
	return err
}

// addLastChanges takes the journal from the cursor on.
func (e *Export) addLastChanges(j *Journal, listed []byte) (err error) {
	offset, large, overdrafts, overdrawn := e.Cursor.offset(), e.Budget/2, 0, 0
	changes := countChanges(listed)
	for r := wire.NewReader(listed); err == nil && r.More() && e.Budget > 0; {
		switch kind, key, value := readEdit(r); {
		case r.Failed():
			return ErrCorrupt
		case kind != editSet:
			e.add(kind, key, value)
		case changes[string(key)] > 1:
			changes[string(key)]--
			e.Budget -= skipCost
		default:
			var found bool
			value, found, err = j.Get(key)
			if len(value) > large {
				if overdrafts++; overdrafts > maxOverdrafts || overdrafts > 1 && overdrawn+len(value) > maxOverdrawn {
					return err
				}
				overdrawn, e.Budget = overdrawn+len(value), e.Budget+len(value)
			}
			e.addChange(key, value, found)
		}
		e.Cursor = journalKey(offset + int64(len(listed)-len(r.Peek())))
	}
	return err
}

// measure returns the cost of sending a part of the journal, or zero if that is over maxBacklog.
func measure(store Store, listed []byte) (cost int, _ error) {
	seen := map[string]bool{}
	for r := wire.NewReader(listed); r.More() && !r.Failed(); {
		kind, key, value := readEdit(r)
		if kind == editSet && !seen[string(key)] {
			var err error
			if value, _, err = store.Get(key); err != nil {
				return 0, err
			}
			seen[string(key)], cost = true, cost+len(key)+pairCost
		}
		if cost += len(value) + skipCost; cost > maxBacklog {
			return 0, nil
		}
	}
	return cost, nil
}

// countChanges returns how often a part of the journal lists each key.
func countChanges(listed []byte) map[string]int {
	changes := map[string]int{}
	for r := wire.NewReader(listed); r.More() && !r.Failed(); {
		if kind, key, _ := readEdit(r); kind == editSet {
			changes[string(key)]++
		}
	}
	return changes
}
