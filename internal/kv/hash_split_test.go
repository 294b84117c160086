package kv

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// addFields gives a hash fields that are named by their numbers.
func (g *group) addFields(key string, count int, value string) (names []string) {
	for n := range count {
		names = append(names, fmt.Sprint(n))
	}
	for some := range slices.Chunk(names, 1000) {
		set := []string{"HSET", key}
		for _, name := range some {
			set = append(set, name, value)
		}
		g.want(fmt.Sprint(len(some)), set...)
	}
	return names
}

// makeRemainder gives a first TTL to a hash while it is too large to be rewritten. That leaves its fields as they were.
func (g *group) makeRemainder(key string) {
	g.t.Helper()
	ballast := strings.Fields("b1 b2 b3 b4 b5")
	for _, name := range ballast {
		g.want("1", "HSET", key, name, strings.Repeat("v", MaxValue))
	}
	g.want("[1]", "HEXPIRE", key, "10", "FIELDS", "1", ballast[0])
	g.want("5", append([]string{"HDEL", key}, ballast...)...)
	x := g.machine.begin(g.now, &Meter{Permitted: true})
	defer x.end()
	if x.openExpiringHash(x.Load([]byte(key))).remainder == 0 {
		g.t.Fatal("the hash was rewritten")
	}
}

func (g *group) list(words ...string) []string {
	return texts(decodeReply(g.t, g.submit(mustPrepare(g.t, words...))))
}

func TestAFieldOfAVeryLargeHashCanBeGivenATTL(t *testing.T) {
	g, value := newGroup(t), strings.Repeat("v", 100)
	g.addFields("h", 50_000, value)
	g.want("1", "EXPIRE", "h", "1000")
	g.want("[1]", "HEXPIRE", "h", "100", "FIELDS", "1", "0")
	g.want("[100, -1]", "HTTL", "h", "FIELDS", "2", "0", "1")
	g.want("1000", "TTL", "h")
	g.now += 100_000
	g.settle()
	g.want("49999", "HLEN", "h")
	if got := g.list("HVALS", "h"); len(got) != 49_999 || got[0] != value {
		t.Errorf("HVALS gave %d values, %.3q", len(got), got)
	}
	g.checkInvariants()
}

func TestAHashOfAnySizeTakesItsFirstTTL(t *testing.T) {
	for _, c := range []struct{ name, value int }{{0, 0}, {0, 120}, {0, 240}, {0, 260}, {240, 0}, {300, 0}, {50_000, 0}, {0, 50_000}} {
		g := newGroup(t)
		nameOf := func(n int) string { return fmt.Sprint(strings.Repeat("n", c.name), n) }
		for fields, fits := 0, true; fits; fields++ {
			g.want("1", "HSET", "h", nameOf(fields), strings.Repeat("v", c.value))
			x := g.machine.begin(g.now, &Meter{Permitted: true})
			h, _ := x.loadHash([]byte("h"))
			large, isLarge := h.(*largeHash)
			fits = !isLarge || large.canBeRewritten()
			if x.end(); !fits {
				g.want("1", "HDEL", "h", nameOf(fields))
			}
		}
		g.want("[1]", "HEXPIRE", "h", "100", "FIELDS", "1", nameOf(0))
		t.Logf("%+v: the largest hash that is rewritten took %d units", c, g.machine.alone.Spent())
	}
}

func TestBelowTheFifthLevelAFirstTTLRewritesTheHash(t *testing.T) {
	g := newGroupAt(t, level.Fourth)
	g.addFields("h", 50_000, strings.Repeat("v", 100))
	g.want("-"+string(errTooMuchWork), "HEXPIRE", "h", "100", "FIELDS", "1", "0")
}

func TestAHashIsListedInTheSameOrderAtEitherLevel(t *testing.T) {
	var listings [][]string
	for _, l := range []level.Level{level.Fourth, level.Fifth} {
		g := newGroupAt(t, l)
		for n, name := range g.addFields("h", 1000, "v") {
			if n%100 != 0 {
				g.want("[1]", "HEXPIRE", "h", fmt.Sprint(2000-n), "FIELDS", "1", name)
			}
		}
		var listing []string
		for range 2 {
			listing = slices.Concat(listing, g.list("HKEYS", "h"), g.list("HRANDFIELD", "h", "1000"), g.list("HSCAN", "h", "0", "COUNT", "1000"))
			g.now += 1_980_000
		}
		listings = append(listings, listing)
	}
	if !slices.Equal(listings[0], listings[1]) {
		t.Errorf("level 4 listed %.5q, and level 5 %.5q", listings[0], listings[1])
	}
}

func TestHSCANVisitsOnceEachFieldThatMovesBetweenPages(t *testing.T) {
	g, random := newGroup(t), rand.New(rand.NewPCG(1, 2))
	names := g.addFields("h", 2000, "v")
	for i := range uint64(3) { // the remainder's last fields are next to the tree's pages
		names = append(names, nameWithHash(i<<32|math.MaxUint32))
		g.want("1", "HSET", "h", names[len(names)-1], "v")
	}
	g.makeRemainder("h")
	var scanned []string
	for cursor := "00"; cursor != "0"; {
		for range 5 {
			g.want("[1]", "HEXPIRE", "h", "100", "FIELDS", "1", names[random.IntN(len(names))])
			g.want("0", "HSET", "h", names[random.IntN(len(names))], "w")
		}
		page := g.list("HSCAN", "h", cursor, "NOVALUES")
		if cursor, scanned = page[0], append(scanned, page[1:]...); len(page) > 1+defaultScanCount+2 {
			t.Fatalf("a page has %d fields", len(page)-1)
		}
	}
	if slices.Sort(scanned); !slices.Equal(scanned, slices.Sorted(slices.Values(names))) {
		t.Errorf("scanned %d fields of %d", len(scanned), len(names))
	}
}

func TestHSCANEndsWhenEveryPlaceHasTheLongestFields(t *testing.T) {
	g, long := newGroup(t), strings.Repeat("v", MaxValue-1)
	for _, c := range "abcdefghijklmnopqr" {
		g.want("1", "HSET", "h", string(c)+long, long)
	}
	for _, c := range "abcdefghijkl" {
		if g.want("[1]", "HEXPIRE", "h", "100", "FIELDS", "1", string(c)+long); c > 'f' {
			g.want("[1]", "HPERSIST", "h", "FIELDS", "1", string(c)+long)
		}
	}
	fields := 0
	for cursor := "00"; cursor != "0"; {
		page := g.list("HSCAN", "h", cursor, "COUNT", "1000")
		if strings.HasPrefix(page[0], "ERR") {
			t.Fatal(page[0])
		}
		cursor, fields = page[0], fields+len(page)/2
	}
	if fields != 18 {
		t.Errorf("scanned %d fields", fields)
	}
}

func TestHRANDFIELDDrawsEvenlyFromEveryPlace(t *testing.T) {
	g := newGroup(t)
	names := g.addFields("h", 1600, "v")
	g.makeRemainder("h")
	placeOf := map[string]int{} // the remainder, timed, lasting, or expired
	for n, name := range names {
		switch placeOf[name] = n % 4; n % 4 {
		case 1:
			g.want("[1]", "HEXPIRE", "h", "100", "FIELDS", "1", name)
		case 2:
			g.want("0", "HSET", "h", name, "w")
		case 3:
			g.want("[1]", "HEXPIRE", "h", "1", "FIELDS", "1", name)
		}
	}
	g.now += 2000
	for _, count := range []int{10, -10, 600, -6000} {
		size, drawn := max(count, -count), map[int]int{}
		for range 6000 / size {
			got := g.list("HRANDFIELD", "h", fmt.Sprint(count))
			for _, name := range got {
				drawn[placeOf[name]]++
			}
			if slices.Sort(got); len(got) != size || count > 0 && len(slices.Compact(got)) != size {
				t.Fatalf("a draw of %d gave %q", count, got)
			}
		}
		if times := slices.Collect(maps.Values(drawn)); drawn[3] > 0 || len(times) != 3 || slices.Min(times) < 1800 {
			t.Errorf("draws of %d came from the places %v", count, drawn)
		}
	}
}

func TestAHashWithARemainderIsCopiedRenamedAndEmptied(t *testing.T) {
	g := newGroup(t)
	names := g.addFields("{h}old", 300, strings.Repeat("v", 400))
	g.makeRemainder("{h}old")
	g.want("[1]", "HEXPIRE", "{h}old", "10", "FIELDS", "1", "0")
	g.want("1", "COPY", "{h}old", "{h}copy")
	g.want("OK", "RENAME", "{h}old", "h")
	g.want("299", append([]string{"HDEL", "h"}, names[1:]...)...)
	g.checkFields("h", []string{"0"})
	g.now += 10_000
	g.want("0", "EXISTS", "h")
	g.checkFields("{h}copy", slices.Sorted(slices.Values(names[1:])))
	g.want("299", append([]string{"HDEL", "{h}copy"}, names...)...)
	if g.settle(); g.count(keyspace.SpaceRecord)+g.count(keyspace.SpaceMember) > 0 {
		t.Error("the sweep has left some of the hashes")
	}
}

func TestARemainderThatLostAFieldGivesNoWrongCount(t *testing.T) {
	g := newGroup(t)
	g.addFields("h", 300, "v")
	g.makeRemainder("h")
	g.store.MemoryStore.Delete(bytes.Clone(g.pairs(keyspace.SpaceMember)[0].key))
	g.check(MendCounts(g.store.MemoryStore))
	g.want("-"+string(errDamaged), "HLEN", "h")
	if page := g.list("HSCAN", "h", "0", "COUNT", "1000", "NOVALUES"); len(page) != 1+299 {
		t.Errorf("HSCAN gave %d texts, %.3q", len(page), page)
	}
}
