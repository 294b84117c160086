package keyspace

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/cluster"
)

// An Export pays nothing for the deleted keys that it passes, since replicas drop those at different times.
// So one replica looks ahead, and names a key at which all of them stop: see Export.Until.
const (
	// A horizon lies after about so many deleted keys, or so many bytes of an Export's budget.
	deletedToHorizon, bytesToHorizon = 1024, 2 << 20
	stepsOfOneLook                   = 128
)

// ScanSome is as in Store.
type ScanSome func(start, end []byte, steps int, visit func(key, value []byte) bool) (resume []byte, err error)

// Horizon returns a cursor after a given one, up to which the first pass over some slots
// meets a bounded number of deleted keys. It is JournalStart if that is true of all the rest.
func Horizon(scan ScanSome, slots *cluster.SlotSet, idsBefore int64, from Cursor) (Cursor, error) {
	deleted, budget := 0, bytesToHorizon
	for _, r := range (&Export{IDsBefore: idsBefore}).travellingRanges(slots) {
		for next := laterKey(r.Key, from); next != nil && bytes.Compare(next, r.End) < 0; {
			if deleted >= deletedToHorizon || budget <= 0 {
				return next, nil
			}
			live, stop := 0, []byte(nil)
			resume, err := scan(next, r.End, stepsOfOneLook, func(key, value []byte) bool {
				if live, budget = live+1, budget-len(key)-len(value)-pairCost; budget <= 0 {
					stop = append(bytes.Clone(key), 0)
				}
				return stop == nil
			})
			if err != nil {
				return nil, err
			}
			// A scan that has come to its end does not say how many it passed, so it counts for the most.
			if next, deleted = resume, deleted+max(0, stepsOfOneLook-live); stop != nil {
				next = stop
			}
		}
	}
	return JournalStart(), nil
}

func laterKey(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}
