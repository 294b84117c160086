package load

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/lab/trips"
	"github.com/tarrow/holdfast/internal/resp"
)

// Trips are in every slot, so each slot is routed as one more city, numbered after the real ones.

func (w *Workload) tripKey(trip int64) check.Key {
	return check.Key{City: uint16(int64(w.Cities) + trip%cluster.Slots), Index: uint32(trip / cluster.Slots)}
}

func (c *codec) tripOf(k check.Key) (trip int64, is bool) {
	return int64(k.Index)*cluster.Slots + int64(int(k.City)-c.cities), int(k.City) >= c.cities
}

// tripResult judges a read of a trip. No op writes one, so as with the stock, the right value stands for an absent key.
func (c *codec) tripResult(trip int64, r reply) int64 {
	if c.scratch = trips.AppendValue(c.scratch[:0], trip); r.kind == resp.Bulk && bytes.Equal(r.text, c.scratch) {
		return check.Absent
	}
	return check.Garbage
}

// withTrips adds the slots' parts of all requests to those of the cities.
func (w *Workload) withTrips(demand []float64) []float64 {
	if w.Trips == 0 {
		return demand
	}
	for city := range demand {
		demand[city] *= 1 - w.TripShare
	}
	for range cluster.Slots {
		demand = append(demand, w.TripShare/cluster.Slots)
	}
	return demand
}
