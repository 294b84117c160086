package geo

import "math"

// Polygon is a shape whose sides are straight on a map of longitudes and latitudes, as in Valkey. It does not cross the date line.
type Polygon struct {
	corners               []Point
	longitudes, latitudes span
}

// AreaWithin returns that of a polygon with some corners, of which there must be one at least. Its centre is their mean, on the globe.
func AreaWithin(corners []Point) Area {
	first := corners[0]
	p := &Polygon{corners, span{first.Longitude, first.Longitude}, span{first.Latitude, first.Latitude}}
	var x, y, z float64
	for _, c := range corners {
		p.longitudes = span{min(p.longitudes.low, c.Longitude), max(p.longitudes.high, c.Longitude)}
		p.latitudes = span{min(p.latitudes.low, c.Latitude), max(p.latitudes.high, c.Latitude)}
		east, north := radians(c.Longitude), radians(c.Latitude)
		x, y, z = x+float64(cosine(north)*cosine(east)), y+float64(cosine(north)*sine(east)), z+sine(north)
	}
	centre := Point{bearing(y, x), bearing(z, math.Sqrt(float64(x*x)+float64(y*y)))}
	// No point of it is farther than the way along a meridian and then along a parallel.
	degrees := p.latitudes.from(centre.Latitude).high + p.longitudes.from(centre.Longitude).high
	return Area{Centre: centre, Polygon: p, Radius: 1 + alongMeridian(0, degrees)}
}

// bearing is math.Atan2, in degrees.
func bearing(y, x float64) float64 {
	length := math.Sqrt(float64(x*x) + float64(y*y))
	if length == 0 {
		return 0
	}
	angle := arcsine(min(math.Abs(x), math.Abs(y)) / length) // which is exact only for small sines
	if math.Abs(y) > math.Abs(x) {
		angle = math.Pi/2 - angle
	}
	if x < 0 {
		angle = math.Pi - angle
	}
	return math.Copysign(float64(angle*(180/math.Pi)), y)
}

// has counts the sides that lie due east of a point.
func (p *Polygon) has(point Point) (inside bool) {
	b := p.corners[len(p.corners)-1]
	for _, a := range p.corners {
		if a.Latitude > point.Latitude != (b.Latitude > point.Latitude) &&
			point.Longitude < float64((b.Longitude-a.Longitude)*(point.Latitude-a.Latitude))/(b.Latitude-a.Latitude)+a.Longitude {
			inside = !inside
		}
		b = a
	}
	return inside
}

func (p *Polygon) mayMeet(c cell) bool {
	meet := func(a, b span) bool { return a.low <= b.high+slack && b.low <= a.high+slack }
	return meet(p.latitudes, c.side(gather(c.first), maxLatitude)) && meet(p.longitudes, c.side(gather(c.first>>1), maxLongitude))
}
