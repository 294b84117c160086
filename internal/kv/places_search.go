package kv

import (
	"math"
	"strings"

	"github.com/tarrow/holdfast/internal/kv/geo"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// searchForm tells GEOSEARCH and its older names apart.
type searchForm struct {
	// centreWords is how many arguments after the key give the centre, before a radius. For
	// GEOSEARCH and GEOSEARCHSTORE it is zero, and options give both.
	centreWords int
	stores      bool
}

// keysStoredTo is for GEORADIUS and GEORADIUSBYMEMBER, whose options may name a second key.
func (s Spec) keysStoredTo() Spec {
	const firstOption = 5
	s.Movable = true
	s.Keys = func(args [][]byte) ([][]byte, int, error) {
		keys := args[1:2:2]
		for i := firstOption; i < len(args)-1; i++ {
			if is(args[i], "store") || is(args[i], "storedist") {
				i++
				keys = append(keys[:1:1], args[i])
			}
		}
		return keys, 1, nil
	}
	return s
}

// placeSearch is one search's arguments.
type placeSearch struct {
	searchForm
	x *execution
	z *sortedSet

	area                                  geo.Area
	unit                                  float64
	fromMember, fromPoint, hasRadius      bool
	withDistance, withHash, withPoint     bool
	farthest, any, hasTarget, asDistances bool
	count                                 int64
	target                                []byte
	corners                               int // of its polygon, if it has one
}

func searchPlaces(form searchForm) handler {
	return func(x *execution, args [][]byte) (err error) {
		s, name := placeSearch{searchForm: form, x: x}, strings.ToUpper(string(args[0]))
		if args = args[1:]; form.centreWords == 0 && form.stores {
			s.target, s.hasTarget, args = args[0], true, args[1:]
		}
		if s.z, err = openSortedSet(x, args[0]); err != nil {
			return err
		}
		if err := s.parse(args[1:]); err != nil {
			return err
		}
		if err := s.check(name); err != nil {
			return err
		}
		return s.run()
	}
}

func (s *placeSearch) parse(args [][]byte) (err error) {
	if s.centreWords > 0 {
		// Redis has no member to go by in an absent key, and then does not read the radius either.
		if err = s.parseCentre(args[:s.centreWords]); err == nil && (s.fromPoint || s.z.Len() > 0) {
			err = s.parseRadius(args[s.centreWords:])
		}
		args, s.hasRadius = args[s.centreWords+2:], true
	}
	for len(args) > 0 && err == nil {
		var taken int
		taken, err = s.parseOption(args[0], args[1:])
		args = args[1+taken:]
	}
	return err
}

// parseOption returns how many of the arguments after the word belong to it.
func (s *placeSearch) parseOption(word []byte, args [][]byte) (taken int, err error) {
	switch modern := s.centreWords == 0; {
	case is(word, "withdist"):
		s.withDistance = true
	case is(word, "withhash"):
		s.withHash = true
	case is(word, "withcoord"):
		s.withPoint = true
	case is(word, "any"):
		s.any = true
	case is(word, "asc"), is(word, "desc"):
		s.farthest = is(word, "desc")
	case is(word, "count") && len(args) >= 1:
		if s.count, err = parseAnyInteger(args[0]); err == nil && s.count <= 0 {
			err = replyError("ERR COUNT must be > 0")
		}
		return 1, err
	case is(word, "storedist") && s.stores && modern:
		s.asDistances = true
	case (is(word, "store") || is(word, "storedist")) && s.stores && !modern && len(args) >= 1:
		s.target, s.hasTarget, s.asDistances = args[0], true, is(word, "storedist")
		return 1, nil
	case s.corners > 0: // which gives both the centre and the shape
		err = errSyntax
	case is(word, "bypolygon") && modern && len(args) >= 1 && s.x.machine.level >= level.Sixth && !s.fromMember && !s.fromPoint && !s.hasRadius && !s.area.IsBox:
		return s.parsePolygon(args)
	case is(word, "frommember") && modern && len(args) >= 1 && !s.fromPoint:
		return 1, s.parseCentre(args[:1])
	case is(word, "fromlonlat") && modern && len(args) >= 2 && !s.fromMember:
		return 2, s.parseCentre(args[:2])
	case is(word, "byradius") && modern && len(args) >= 2 && !s.area.IsBox:
		return 2, s.parseRadius(args)
	case is(word, "bybox") && modern && len(args) >= 3 && !s.hasRadius:
		return 3, s.parseBox(args)
	default:
		err = errSyntax
	}
	return 0, err
}

// parseCentre takes a member, or a longitude and a latitude.
func (s *placeSearch) parseCentre(args [][]byte) (err error) {
	if s.fromMember, s.fromPoint = len(args) == 1, len(args) == 2; s.fromPoint {
		s.area.Centre, err = s.x.parsePoint(args)
		return err
	}
	score, found := s.z.scoreOf(args[0])
	if !found && s.z.Len() > 0 {
		return replyError("ERR could not decode requested zset member")
	}
	s.area.Centre = geo.PointOf(score)
	return nil
}

func (s *placeSearch) parseRadius(args [][]byte) error {
	radius, err := s.x.parseScore(args[0], replyError("ERR need numeric radius"))
	if err != nil {
		return err
	} else if radius < 0 {
		return replyError("ERR radius cannot be negative")
	}
	s.unit, err = parseUnit(args[1])
	s.area.Radius, s.hasRadius = radius*s.unit, true
	return err
}

func (s *placeSearch) parseBox(args [][]byte) error {
	width, err := s.x.parseScore(args[0], replyError("ERR need numeric width"))
	if err != nil {
		return err
	}
	height, err := s.x.parseScore(args[1], replyError("ERR need numeric height"))
	if err != nil {
		return err
	} else if width < 0 || height < 0 {
		return replyError("ERR height or width cannot be negative")
	}
	s.unit, err = parseUnit(args[2])
	s.area.Width, s.area.Height, s.area.IsBox = width*s.unit, height*s.unit, true
	return err
}

func (s *placeSearch) parsePolygon(args [][]byte) (taken int, err error) {
	count, err := parseAtLeast(math.MinInt64, args[0], replyError("ERR invalid number of vertices"))
	if err != nil {
		return 0, err
	} else if count < 3 || count > int64(len(args[1:])/2) {
		return 0, replyError("ERR GEOSEARCH BYPOLYGON must have at least 3 vertices")
	}
	s.x.charge(int(count) * work.PricePlace)
	corners := make([]geo.Point, count)
	for i := range corners {
		if corners[i], err = s.x.parsePoint(args[1+2*i:]); err != nil {
			return 0, err
		}
	}
	s.area, s.corners, s.unit, s.fromPoint, s.hasRadius = geo.AreaWithin(corners), len(corners), 1, true, true
	return 1 + 2*len(corners), nil
}

func (s *placeSearch) extras() (count int64) {
	for _, wanted := range [...]bool{s.withDistance, s.withHash, s.withPoint} {
		if wanted {
			count++
		}
	}
	return count
}

func (s *placeSearch) check(name string) error {
	switch {
	case s.hasTarget && s.extras() > 0:
		if s.centreWords > 0 {
			name = "STORE option in GEORADIUS"
		}
		return replyError("ERR " + name + " is not compatible with WITHDIST, WITHHASH and WITHCOORD options")
	case !s.fromMember && !s.fromPoint:
		return replyError("ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for " + name)
	case !s.hasRadius && !s.area.IsBox:
		return replyError("ERR exactly one of BYRADIUS and BYBOX can be specified for " + name)
	case s.any && s.count == 0:
		return replyError("ERR the ANY argument requires COUNT argument")
	}
	return nil
}

// run always sorts, which costs nothing here and suits a command that asked for no order, or for ANY.
func (s *placeSearch) run() error {
	if s.count == 0 {
		s.count = math.MaxInt64
	}
	found := geo.Search(placeIndex{s.z, s.corners}, s.area, s.farthest, s.count, s.x.machine.level < level.Sixth)
	if !s.hasTarget {
		return s.list(found)
	}
	members := make([]scored, len(found))
	for i, p := range found {
		if members[i] = (scored{p.Name, p.Score}); s.asDistances {
			members[i].score = p.Distance / s.unit
		}
	}
	return s.x.storeSorted(s.target, members)
}

func (s *placeSearch) list(found []geo.Place) error {
	x, extras := s.x, s.extras()
	x.arrayOf(int64(len(found)))
	for _, p := range found {
		if extras > 0 {
			x.arrayOf(1 + extras)
		}
		if !x.element(p.Name) {
			return errReplySize
		}
		if s.withDistance {
			x.distance(p.Distance / s.unit)
		}
		if s.withHash {
			x.integer(int64(p.Score))
		}
		if s.withPoint {
			x.point(geo.PointOf(p.Score))
		}
	}
	return nil
}

// placeIndex implements geo.Index.
type placeIndex struct {
	z       *sortedSet
	corners int
}

func (i placeIndex) span(from, to float64) tree.Span {
	return tree.Span{From: i.z.Rank(appendScore(nil, from)), To: i.z.Rank(appendScore(nil, to))}
}

func (i placeIndex) Count(from, to float64) (count int64, many bool) {
	if i.z.SpreadOut(appendScore(nil, from), appendScore(nil, to)) {
		return 0, true
	}
	return i.span(from, to).Len(), false
}

func (i placeIndex) Members(from, to float64, visit func([]byte, float64) bool) {
	for s := range i.z.within(i.span(from, to), ascending) {
		if !visit(s.member, s.score) {
			return
		}
	}
}

func (i placeIndex) Step() { i.z.Charge(work.PricePlace + i.corners*work.PriceFieldCompared) }
