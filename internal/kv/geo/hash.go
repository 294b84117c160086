package geo

// Point is a place on the earth, in degrees.
type Point struct{ Longitude, Latitude float64 }

// The map ends where the Mercator projection makes it square.
const (
	maxLongitude = 180
	maxLatitude  = 85.05112878
)

// stepBits is how many bits each of a geohash's two coordinates has. On the map's far edges, as in Redis, it has one more.
const stepBits = 26

// OnMap reports whether a point has a geohash.
func (p Point) OnMap() bool {
	return -maxLongitude <= p.Longitude && p.Longitude <= maxLongitude && -maxLatitude <= p.Latitude && p.Latitude <= maxLatitude
}

// Hash returns the geohash of a point that is OnMap, which is its score in a sorted set.
func (p Point) Hash() uint64 { return p.hashWithin(maxLatitude) }

func (p Point) hashWithin(latitudes float64) uint64 {
	return spread(stepsTo(p.Longitude, maxLongitude))<<1 | spread(stepsTo(p.Latitude, latitudes))
}

// stepsTo counts the whole steps from -limit to an angle.
func stepsTo(degrees, limit float64) uint64 {
	return uint64((degrees + limit) / (2 * limit) * (1 << stepBits))
}

func degreesAt(steps uint64, limit float64) float64 {
	return float64(float64(steps)/(1<<stepBits)*(2*limit)) - limit
}

// spread puts a zero above each of the low 32 bits, and gather undoes that.
func spread(n uint64) uint64 {
	n = (n | n<<16) & 0x0000ffff0000ffff
	n = (n | n<<8) & 0x00ff00ff00ff00ff
	n = (n | n<<4) & 0x0f0f0f0f0f0f0f0f
	n = (n | n<<2) & 0x3333333333333333
	return (n | n<<1) & 0x5555555555555555
}

func gather(n uint64) uint64 {
	n &= 0x5555555555555555
	n = (n | n>>1) & 0x3333333333333333
	n = (n | n>>2) & 0x0f0f0f0f0f0f0f0f
	n = (n | n>>4) & 0x00ff00ff00ff00ff
	n = (n | n>>8) & 0x0000ffff0000ffff
	return (n | n>>16) & 0xffffffff
}

// PointOf returns the middle of a geohash's square. It takes any score, since ZADD may have given it.
func PointOf(score float64) Point {
	var hash uint64
	if -0x1p63 <= score && score < 0x1p63 { // processors convert any other in different ways
		hash = uint64(int64(score))
	}
	middle := func(steps uint64, limit float64) float64 {
		return min(limit, (degreesAt(steps, limit)+degreesAt(steps+1, limit))/2)
	}
	return Point{middle(gather(hash>>1), maxLongitude), middle(gather(hash), maxLatitude)}
}

// AppendText appends the standard geohash, whose map reaches the poles. As in Redis, its last letter is always 0.
func (p Point) AppendText(b []byte) []byte {
	const alphabet, letterBits = "0123456789bcdefghjkmnpqrstuvwxyz", 5
	hash := p.hashWithin(90)
	for shift := 2*stepBits - letterBits; shift >= 0; shift -= letterBits {
		b = append(b, alphabet[hash>>shift%(1<<letterBits)])
	}
	return append(b, '0')
}
