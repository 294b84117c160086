package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/internal/kv/geo"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// The GEO commands work on a sorted set whose scores are geohashes.
func init() {
	registerPaged(level.Fourth, []Spec{
		writes("geoadd", -5, addPlaces).reading(indexedMembers(4, 1)).seeking(keyspace.KindSortedSet, seekNewPlaces),
		reads("geopos", -2, opening(openSortedSet, eachPlace((*execution).point, (*execution).nullArray))).reading(indexedMembers(2, 1)),
		reads("geohash", -2, opening(openSortedSet, eachPlace((*execution).geohash, (*execution).null))).reading(indexedMembers(2, 1)),
		reads("geodist", -4, placeDistance),

		reads("geosearch", -7, searchPlaces(searchForm{})),
		writes("geosearchstore", -8, searchPlaces(searchForm{stores: true})).keysBetween(1, 2),
		writes("georadius", -6, searchPlaces(searchForm{centreWords: 2, stores: true})).keysStoredTo(),
		writes("georadiusbymember", -5, searchPlaces(searchForm{centreWords: 1, stores: true})).keysStoredTo(),
		reads("georadius_ro", -6, searchPlaces(searchForm{centreWords: 2})),
		reads("georadiusbymember_ro", -5, searchPlaces(searchForm{centreWords: 1})),
	})
}

func (x *execution) parsePoint(args [][]byte) (p geo.Point, err error) {
	if p.Longitude, err = x.parseScore(args[0], errNotFloat); err == nil {
		p.Latitude, err = x.parseScore(args[1], errNotFloat)
	}
	if err == nil && !p.OnMap() {
		x.charge(work.PriceHardScore)
		pair := fmt.Sprintf("%f,%f", p.Longitude, p.Latitude)
		err = replyError("ERR invalid longitude,latitude pair " + strings.ReplaceAll(strings.ToLower(pair), "+", ""))
	}
	return p, err
}

// parseUnit returns a unit's length in metres.
func parseUnit(word []byte) (float64, error) {
	var buffer [longestWord]byte
	switch string(lowerCase(&buffer, word)) {
	case "m":
		return 1, nil
	case "km":
		return 1000, nil
	case "ft":
		return 0.3048, nil
	case "mi":
		return 1609.34, nil
	}
	return 0, replyError("ERR unsupported unit provided. please use M, KM, FT, MI")
}

func addPlaces(x *execution, args [][]byte) error {
	var o addOptions
	triples := args[2:]
	for len(triples) > 0 && (is(triples[0], "nx") || is(triples[0], "xx") || is(triples[0], "ch")) {
		o.take(triples[0])
		triples = triples[1:]
	}
	if len(triples) == 0 || len(triples)%3 != 0 || o.onlyNew && o.onlyOld {
		return errSyntax
	}
	members := make([]scored, 0, len(triples)/3)
	for triple := range slices.Chunk(triples, 3) {
		p, err := x.parsePoint(triple)
		if err != nil {
			return err
		}
		members = append(members, scored{triple[2], float64(p.Hash())})
	}
	return x.addScored(args[1], members, o)
}

// eachPlace makes a command that replies for each member that it names, whether that is there or not.
func eachPlace(there func(*execution, geo.Point) error, absent func(*execution) error) func(*execution, *sortedSet, [][]byte) error {
	return func(x *execution, z *sortedSet, members [][]byte) error {
		x.arrayOf(int64(len(members)))
		for _, member := range members {
			if score, found := z.scoreOf(member); found {
				_ = there(x, geo.PointOf(score)) // it only adds to the reply
			} else {
				_ = absent(x) // likewise
			}
		}
		return nil
	}
}

func (x *execution) point(p geo.Point) error {
	x.charge(2 * work.PriceDecimals)
	x.arrayOf(2)
	for _, degrees := range [...]float64{p.Longitude, p.Latitude} {
		x.edit = strconv.AppendFloat(x.edit[:0], degrees, 'f', floatDecimals, 64)
		x.reply = resp.AppendDouble(x.reply, bytes.TrimSuffix(bytes.TrimRight(x.edit, "0"), []byte(".")))
	}
	return nil
}

func (x *execution) geohash(p geo.Point) error {
	x.edit = p.AppendText(x.edit[:0])
	return x.bulk(x.edit)
}

func (x *execution) distance(length float64) error {
	const decimals = 4
	x.charge(work.PriceDecimals)
	x.edit = strconv.AppendFloat(x.edit[:0], length, 'f', decimals, 64)
	return x.bulk(x.edit)
}

func placeDistance(x *execution, args [][]byte) (err error) {
	unit := 1.0
	if len(args) > 5 {
		return errSyntax
	} else if len(args) == 5 {
		if unit, err = parseUnit(args[4]); err != nil {
			return err
		}
	}
	z, err := openSortedSet(x, args[1])
	if err != nil {
		return err
	}
	from, foundFrom := z.scoreOf(args[2])
	to, foundTo := z.scoreOf(args[3])
	if !foundFrom || !foundTo {
		return x.null()
	}
	return x.distance(geo.Distance(geo.PointOf(from), geo.PointOf(to)) / unit)
}
