package geo

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestTrigonometryIsAccurate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100_000 {
		x := math.Pow(random.Float64(), float64(1+random.IntN(8)))
		angle := (2*x - float64(random.IntN(2))*2*x*2) * math.Pi
		// The library's arcsine is poor near 1, where the arctangent is not.
		for name, pair := range map[string][2]float64{
			"sine": {sine(angle), math.Sin(angle)}, "cosine": {cosine(angle), math.Cos(angle)},
			"arcsine": {arcsine(x), math.Atan2(x, math.Sqrt((1-x)*(1+x)))},
		} {
			if math.Abs(pair[0]-pair[1]) > 1e-15*math.Abs(pair[1]) {
				t.Fatalf("the %s at %v or %v is %v; want %v", name, angle, x, pair[0], pair[1])
			}
		}
	}
}

// A script may store a distance, so these bits are part of what a log does.
func TestDistancesNeverChange(t *testing.T) {
	random, sum := rand.New(rand.NewPCG(1, 0)), uint32(0)
	for range 10_000 {
		hash := random.Uint64() >> 12
		a, b := PointOf(float64(hash)), PointOf(float64(hash^random.Uint64()>>(12+random.Uint64()%52)))
		sum = crc32.Update(sum, crc32.IEEETable, binary.BigEndian.AppendUint64(nil, math.Float64bits(Distance(a, b))^a.Hash()))
	}
	if sum != 0x4290dd69 {
		t.Errorf("the checksum is %#x", sum)
	}
}

// sliceIndex is in the order of an Index.
type sliceIndex struct {
	places []Place
	steps  int
}

func (s *sliceIndex) between(from, to float64) []Place {
	rank := func(score float64) int {
		i, _ := slices.BinarySearchFunc(s.places, score, func(p Place, score float64) int { return cmp.Compare(p.Score, score) })
		return i
	}
	return s.places[rank(from):rank(to)]
}

func (s *sliceIndex) Count(from, to float64) (int64, bool) {
	return int64(len(s.between(from, to))), false
}
func (s *sliceIndex) Step() { s.steps++ }

func (s *sliceIndex) Members(from, to float64, visit func([]byte, float64) bool) {
	for _, p := range s.between(from, to) {
		if !visit(p.Name, p.Score) {
			return
		}
	}
}

func indexOf(count int, point func() Point) *sliceIndex {
	s := new(sliceIndex)
	for i := range count {
		s.places = append(s.places, Place{Name: fmt.Append(nil, i), Score: float64(point().Hash())})
	}
	slices.SortFunc(s.places, func(a, b Place) int { return cmp.Or(cmp.Compare(a.Score, b.Score), bytes.Compare(a.Name, b.Name)) })
	return s
}

func TestSearchFindsWhatMeasuringEveryPlaceFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	hubs := []Point{{0, 0}, {180, 10}, {-180, 10}, {30, maxLatitude}, {-150, -maxLatitude}, {-9.14, 38.72}, {170.86, -38.72}}
	point := func() Point {
		hub, spread := hubs[random.IntN(len(hubs))], []float64{0, 1e-5, 0.1, 5, 200}[random.IntN(5)]
		near := func(middle, limit float64) float64 {
			return max(-limit, min(limit, middle+spread*(2*random.Float64()-1)))
		}
		return Point{near(hub.Longitude, maxLongitude), near(hub.Latitude, maxLatitude)}
	}
	size := func() float64 {
		return []float64{0, 2, 1e4, 1e6, 3e7, math.Inf(1)}[random.IntN(6)] * (0.1 + random.Float64())
	}
	index := indexOf(2000, point)
	for range 1000 {
		area := Area{Centre: point(), IsBox: random.IntN(2) == 0, Radius: size(), Width: size(), Height: size()}
		farthest, limit := random.IntN(2) == 0, []int{1, 5, 100, 5000}[random.IntN(4)]
		var want []Place
		for _, p := range index.places {
			var within bool
			if p.Distance, within = area.measure(PointOf(p.Score)); within {
				want = append(want, p)
			}
		}
		slices.SortStableFunc(want, func(a, b Place) int {
			if farthest {
				a, b = b, a
			}
			return cmp.Compare(a.Distance, b.Distance)
		})
		if got := Search(index, area, farthest, int64(limit), random.IntN(4) == 0); !reflect.DeepEqual(got, want[:min(limit, len(want))]) {
			t.Fatalf("in %+v, farthest %v, limit %d: found %d of %d, or others", area, farthest, limit, len(got), len(want))
		}
	}
}

func TestTheNearestIsFoundInFewSteps(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	inCity := func() Point { return Point{-9.3 + 0.3*random.Float64(), 38.6 + 0.2*random.Float64()} }
	for name, index := range map[string]*sliceIndex{
		"spread over a city": indexOf(100_000, inCity),
		"all at one depot":   indexOf(100_000, func() Point { return Point{-9.2, 38.7} }),
	} {
		for _, centre := range []Point{inCity(), inCity(), {2.35, 48.86}} {
			for _, farthest := range []bool{false, true} {
				index.steps = 0
				if found := Search(index, Area{Centre: centre, Radius: 5e6}, farthest, 1, true); len(found) != 1 || index.steps > 400 {
					t.Errorf("%s, from %v, farthest %v: %d found in %d steps", name, centre, farthest, len(found), index.steps)
				}
			}
		}
	}
}

// The places crowd the area's border, where cells that are too few would lose them.
func TestTheCellsAroundAnAreaHoldAllOfIt(t *testing.T) {
	random, narrowed := rand.New(rand.NewPCG(4, 0)), 0
	for range 4000 {
		centre := PointOf(float64(Point{360*random.Float64() - 180, maxLatitude * (2*random.Float64() - 1)}.Hash()))
		size := math.Pow(10, 7*random.Float64()-1)
		area := Area{Centre: centre, IsBox: random.IntN(2) == 0, Radius: size, Width: 2 * size, Height: 2 * size * random.Float64()}
		cells := area.appendCellsAround(nil)
		if cells[0] != wholeMap {
			narrowed++
		}
		for range 20 {
			north, east := math.Sincos(random.Float64() * 2 * math.Pi)
			farthest, within, beyond := centre, 0.0, 40.0
			for range 40 {
				degrees := (within + beyond) / 2
				p := Point{math.Remainder(centre.Longitude+east*degrees, 360), centre.Latitude + north*degrees}
				if _, ok := area.measure(PointOf(float64(p.Hash()))); p.OnMap() && ok {
					farthest, within = p, degrees
				} else {
					beyond = degrees
				}
			}
			holds := func(c cell) bool {
				from, to := c.scores()
				return from <= float64(farthest.Hash()) && float64(farthest.Hash()) < to
			}
			if len(cells) > 4 || !slices.ContainsFunc(cells, holds) {
				t.Fatalf("%+v has %v, which is in none of %v", area, farthest, cells)
			}
		}
	}
	if narrowed < 3000 {
		t.Errorf("only %d searches would begin near their areas", narrowed)
	}
}
