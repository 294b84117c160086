package workload

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

// decoyShare of assigns expect a wrong value in just one of their two keys.
const decoyShare = 0.05

// Generator draws requests. It is safe to share; the random source is not.
type Generator struct {
	clients      int
	cities, keys weights
	kinds        weights // indexed by history.Kind
	readSpaces   weights // indexed by history.Space
}

// NewGenerator prepares the distributions of w.
func NewGenerator(w *Workload) *Generator {
	m := w.Mix
	return &Generator{
		clients: w.Clients,
		cities:  zipf(w.Cities, w.CityZipf),
		keys:    zipf(w.KeysPerCity, w.KeyZipf),
		kinds:   cumulate([]float64{m.Get, m.Put, m.Assign, m.Incr}),
		// Reads go where the writes go, so that they can catch them out.
		readSpaces: cumulate([]float64{m.Put, m.Assign, m.Incr}),
	}
}

// Next draws who asks what of which key.
func (g *Generator) Next(rng *rand.Rand) *history.Op {
	op := &history.Op{
		Client: rng.IntN(g.clients),
		Kind:   history.Kind(g.kinds.draw(rng)),
		Key:    history.Key{City: int32(g.cities.draw(rng)), Index: int32(g.keys.draw(rng))},
		Trip:   rng.IntN(2) == 1,
	}
	op.Zone = op.Client % Zones
	switch op.Kind {
	case history.Get:
		op.Key.Space = history.Space(g.readSpaces.draw(rng))
	case history.Assign:
		op.Key.Space = history.Pair
		op.Decoy = rng.Float64() < decoyShare
	case history.Incr:
		op.Key.Space = history.Counter
	}
	return op
}

// weights is a cumulative distribution. All zero, it always draws 0.
type weights []float64

func cumulate(w []float64) weights {
	for i := 1; i < len(w); i++ {
		w[i] += w[i-1]
	}
	return w
}

// zipf takes any exponent from 0 (uniform) up; math/rand's needs one above 1.
func zipf(n int, s float64) weights {
	w := make([]float64, n)
	for i := range w {
		w[i] = math.Pow(float64(i+1), -s)
	}
	return cumulate(w)
}

func (w weights) draw(rng *rand.Rand) int {
	return sort.SearchFloat64s(w, (1-rng.Float64())*w[len(w)-1])
}
