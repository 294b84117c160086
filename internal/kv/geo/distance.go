package geo

import (
	"math"
	"math/bits"
)

// earthRadius is Redis's, in metres.
const earthRadius = 6372797.560856

func radians(degrees float64) float64 { return float64(degrees * (math.Pi / 180)) }

func alongMeridian(a, b float64) float64 {
	return float64(earthRadius * math.Abs(radians(b)-radians(a)))
}

// haversine takes the sines of half the differences in latitude and in longitude, and the product of the latitudes' cosines.
func haversine(north, east, cosines float64) float64 {
	return float64(north*north) + float64(float64(cosines*east)*east)
}

func arcOf(haversine float64) float64 {
	return float64(2 * earthRadius * arcsine(math.Sqrt(min(1, haversine))))
}

// Distance is the length of the shortest way between two points, in metres.
func Distance(a, b Point) float64 {
	east := sine((radians(b.Longitude) - radians(a.Longitude)) / 2)
	if east == 0 {
		return alongMeridian(a.Latitude, b.Latitude)
	}
	from, to := radians(a.Latitude), radians(b.Latitude)
	return arcOf(haversine(sine((to-from)/2), east, float64(cosine(from)*cosine(to))))
}

// Area is a circle, a box or a polygon. Its sizes are in metres.
type Area struct {
	Centre        Point
	IsBox         bool
	Radius        float64
	Width, Height float64
	// Polygon, if it is set, lies within the circle.
	Polygon *Polygon
}

// measure returns a point's distance from the centre, if it is within the area. As in Redis,
// a box's width is measured at the point's own latitude.
func (a *Area) measure(p Point) (distance float64, within bool) {
	if a.IsBox && (alongMeridian(p.Latitude, a.Centre.Latitude) > a.Height/2 || Distance(p, Point{a.Centre.Longitude, p.Latitude}) > a.Width/2) {
		return 0, false
	}
	if a.Polygon != nil && !a.Polygon.has(p) {
		return 0, false
	}
	distance = Distance(a.Centre, p)
	return distance, a.IsBox || distance <= a.Radius
}

// cell is a square of geohashes: all those that differ from first only in the low bits of each coordinate.
type cell struct {
	first uint64
	bits  uint
}

// wholeMap takes in the far edges.
var wholeMap = cell{bits: stepBits + 1}

// scores returns the range of the cell's scores, without its end.
func (c cell) scores() (from, to float64) {
	atLeast := func(hash uint64) float64 { return float64(hash + hash>>53&hash&1) } // from 2^53 on, a score is even
	return atLeast(c.first), atLeast(c.first + 1<<(2*c.bits))
}

func (c cell) quarter(i uint64) cell { return cell{c.first + i<<(2*(c.bits-1)), c.bits - 1} }

// appendCellsAround appends up to four cells that hold all of the area. If that is large, or near an edge of the map, they are the whole map.
func (a *Area) appendCellsAround(cells []cell) []cell {
	reach := a.Radius
	if a.IsBox {
		reach = max(a.Width, a.Height) / 2
	}
	// Up to the widest angle, a parallel is less than a hundredth longer than the shortest way between its ends.
	const widest, longer = 10, 1.01
	north := float64(reach * (longer * 180 / math.Pi / earthRadius))
	east := north / cosine(radians(min(math.Abs(a.Centre.Latitude)+north, maxLatitude)))
	low, high := Point{a.Centre.Longitude - east, a.Centre.Latitude - north}, Point{a.Centre.Longitude + east, a.Centre.Latitude + north}
	if east > widest || !low.OnMap() || !high.OnMap() {
		return append(cells, wholeMap)
	}
	// One more step on each side allows for rounding.
	west, eastmost := max(stepsTo(low.Longitude, maxLongitude), 1)-1, stepsTo(high.Longitude, maxLongitude)+1
	south, northmost := max(stepsTo(low.Latitude, maxLatitude), 1)-1, stepsTo(high.Latitude, maxLatitude)+1
	if west == 0 || eastmost >= 1<<stepBits { // both edges are one meridian
		return append(cells, wholeMap)
	}
	size := uint(bits.Len64(max(eastmost-west, northmost-south)))
	for x := west >> size; x <= eastmost>>size; x++ {
		for y := south >> size; y <= northmost>>size; y++ {
			cells = append(cells, cell{spread(x<<size)<<1 | spread(y<<size), size})
		}
	}
	return cells
}

// span is a range of angles, in degrees.
type span struct{ low, high float64 }

func (c cell) side(steps uint64, limit float64) span {
	return span{min(limit, degreesAt(steps, limit)), min(limit, degreesAt(steps+1<<c.bits, limit))}
}

// from returns the least and the most by which the span's angles differ from one.
func (s span) from(angle float64) span {
	return span{max(0, s.low-angle, angle-s.high), max(angle-s.low, s.high-angle)}
}

// shortWay is for differences in longitude, which are shorter the other way round once they pass half a turn.
func (s span) shortWay() span {
	return span{min(s.low, 360-s.high), min(s.high, 360-s.low, 180)}
}

// slack widens a bound by far more than rounding can err.
const slack = 1e-9

// reach bounds the distance of a cell's points from the centre: from below, or from above if farthest
// is set. It reports false only if none of the points is within the area.
func (a *Area) reach(c cell, farthest bool) (bound float64, mayBeWithin bool) {
	if a.Polygon != nil && !a.Polygon.mayMeet(c) {
		return 0, false
	}
	latitudes := c.side(gather(c.first), maxLatitude)
	north, east := latitudes.from(a.Centre.Latitude), c.side(gather(c.first>>1), maxLongitude).from(a.Centre.Longitude).shortWay()
	halfSine := func(degrees float64) float64 { return sine(radians(degrees) / 2) }
	fromEquator, centre := latitudes.from(0), cosine(radians(a.Centre.Latitude))

	narrowest, leastEast := cosine(radians(fromEquator.high)), halfSine(east.low)
	bound = arcOf(float64(haversine(halfSine(north.low), leastEast, float64(centre*narrowest)) * (1 - slack)))
	if mayBeWithin = bound <= a.Radius; a.IsBox {
		mayBeWithin = float64(alongMeridian(0, north.low)*(1-slack)) <= a.Height/2 &&
			arcOf(float64(haversine(0, leastEast, float64(narrowest*narrowest))*(1-slack))) <= a.Width/2
	}
	if farthest {
		widest := cosine(radians(fromEquator.low))
		bound = arcOf(float64(haversine(halfSine(north.high), halfSine(east.high), float64(centre*widest)) * (1 + slack)))
	}
	return bound, mayBeWithin
}
