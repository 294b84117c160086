package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheHigherEpochWinsInAnyOrder(t *testing.T) {
	random, first := rand.New(rand.NewPCG(1, 2)), (&Config{Groups: 7}).FirstSlots()
	var claims []SlotRange
	owners := first.owners
	for epoch := range uint64(40) {
		from := random.IntN(Slots)
		claim := SlotRange{from, min(from+random.IntN(3000), Slots-1), GroupID(random.IntN(9)), epoch + 1}
		for slot := claim.First; slot <= claim.Last; slot++ {
			owners[slot] = claim.Group
		}
		claims = append(claims, claim)
	}
	atOnce, oneByOne := first.With(claims), first
	for _, i := range random.Perm(len(claims)) {
		oneByOne = oneByOne.With(claims[i : i+1])
	}
	if atOnce.owners != owners || oneByOne.owners != owners || atOnce.Digest() != oneByOne.Digest() || first.With(atOnce.Moved()).Digest() != atOnce.Digest() {
		t.Error("the tables differ")
	}
	if malformed := []SlotRange{{-1, 5, 0, 99}, {5, Slots, 0, 99}, {5, 4, 0, 99}, {0, 1, CatalogID, 99}}; atOnce.With(slices.Concat(claims, malformed)) != atOnce {
		t.Error("old or malformed claims have made a new table")
	}
}

func TestFirstRangeFollowsTheFormula(t *testing.T) {
	for _, groups := range []int{1, 7, 120, Slots} {
		for _, want := range (&Config{Groups: groups}).FirstSlots().Ranges() {
			if got := FirstRange(want.Group, groups); got != want {
				t.Fatalf("of %d groups, got %v; want %v", groups, got, want)
			}
		}
	}
}
