package load

import (
	"context"
	"slices"

	"github.com/tarrow/holdfast/internal/lab/check"
)

// A city's keys are numbered: first its drivers, who are hot, then its stock, which is cold, and then new keys.
type warmth int

const (
	hotKey warmth = iota
	coldKey
	newKey

	// maxNewKeys is how many a load can draw. After that it draws the same ones again.
	maxNewKeys = 1 << 23
	// The ID of the value that a key is stocked with follows from the key, and is above that of any op.
	firstStockID = 1 << 60
)

// indexes counts the keys of one space that a city may have.
func (w *Workload) indexes() int {
	if w.NewShare == 0 {
		return w.Drivers + w.Stock
	}
	return w.Drivers + w.Stock + maxNewKeys/w.Cities + 1
}

func (w *Workload) warmthOf(k check.Key) warmth {
	switch {
	case int(k.City) >= w.Cities:
		return coldKey
	case int(k.Index) < w.Drivers:
		return hotKey
	case int(k.Index) < w.Drivers+w.Stock:
		return coldKey
	}
	return newKey
}

// stockKey returns one of a city's stock. If the workload has hashes, every fourth is one.
func (w *Workload) stockKey(city, number int) check.Key {
	k := check.Key{Space: check.Register, City: uint16(city), Index: uint32(w.Drivers + number)}
	if w.Hashes > 0 && number%4 == 0 {
		k.Space = check.Hash
	}
	return k
}

func stockID(k check.Key) int64 { return firstStockID | int64(k.City)<<32 | int64(k.Index) }

func (t *thread) draw(hotCity bool) check.Op {
	w, op := &t.workload, t.deck.draw(t.random, hotCity)
	if w.Trips > 0 && !op.Write && !hotCity && t.random.Float64()*t.deck.readShare < w.TripShare {
		return check.Op{Key: w.tripKey(t.random.Int64N(w.Trips))}
	}
	if w.ColdShare+w.NewShare == 0 {
		return op
	}
	switch share := t.random.Float64(); {
	case share < w.ColdShare:
		return check.Op{Write: op.Write, Key: w.stockKey(t.random.IntN(w.Cities), t.random.IntN(w.Stock))}
	case share < w.ColdShare+w.NewShare:
		number := int(t.newKeys.Add(1) % maxNewKeys)
		op.Key.City, op.Key.Index = uint16(number%w.Cities), uint32(w.Drivers+w.Stock+number/w.Cities)
	}
	return op
}

// Warm reads every hot key that the workload may use.
func (g *Generator) Warm(ctx context.Context) {
	w := &g.workload
	_ = g.eachThread(func(t *thread) error {
		t.readBack(ctx, func(yield func(check.Op) bool) {
			for driver := slices.Index(g.threads, t); driver < w.Cities*w.Drivers; driver += len(g.threads) {
				for space, weight := range w.weights() {
					key := check.Key{Space: check.Space(space), City: uint16(driver % w.Cities), Index: uint32(driver / w.Cities)}
					if weight > 0 && !yieldReads(check.Op{Key: key}, yield) {
						return
					}
				}
			}
		})
		return t.warmUp(ctx)
	})
}

// result is the codec's, except for a read of the stock. The checker takes every key to
// start absent, so the stocked value stands for that, and a key that really is absent is wrong.
func (t *thread) result(op *check.Op, r reply) int64 {
	if trip, is := t.codec.tripOf(op.Key); is {
		return t.codec.tripResult(trip, r)
	}
	result := t.codec.result(op, r)
	if op.Write || t.workload.warmthOf(op.Key) != coldKey {
		return result
	}
	switch result {
	case stockID(op.Key):
		return check.Absent
	case check.Absent:
		return check.Garbage
	}
	return result
}

func (t *thread) noteWarmth(r *request, bucket int) {
	if w := &t.workload; w.Stock+w.Expiring > 0 || w.NewShare > 0 || w.Trips > 0 {
		at(&t.tally.ByWarmth, int(w.warmthOf(r.Key))).histogram(r.Write, r.faulted).add(bucket)
	}
}

// Kind describes the reads or the writes of hot, cold or new keys, outside fault windows or inside.
type Kind struct {
	Name string `json:"name"`
	Spread
}

func (t *Tally) kinds() (kinds []Kind) {
	for warmth, c := range t.ByWarmth {
		for i, h := range []Histogram{c.Reads, c.Writes, c.FaultedReads, c.FaultedWrites} {
			if h.count() > 0 {
				name := []string{"hot", "cold", "new"}[warmth] + []string{" reads", " writes", " reads, fault", " writes, fault"}[i]
				kinds = append(kinds, Kind{name, spread(h)})
			}
		}
	}
	return kinds
}
