package server

import "testing"

func TestOnlyASmallAndBusyHeapCarriesBallast(t *testing.T) {
	b, allocated := ballast{size: 32}, uint64(0)
	for _, second := range []struct {
		what       string
		live, rate uint64
		want       int
	}{
		{"idle", 5, 1, 0},
		{"lightly loaded", 5, 40, 0},
		{"a burst", 5, 500, 0},
		{"busy", 5, 500, 32},
		{"less busy", 37, 40, 32},
		{"idle again", 37, 1, 0},
		{"another burst", 60, 500, 0},
		{"busy again", 60, 500, 32},
		{"counting its own weight", 92, 500, 32},
		{"grown", 200, 500, 0},
		{"still large", 100, 500, 0},
	} {
		allocated += second.rate
		if b.fit(heapState{live: second.live, allocated: allocated}); len(b.memory) != second.want {
			t.Errorf("%s: %d bytes of ballast, want %d", second.what, len(b.memory), second.want)
		}
	}
}

func TestASmallHeapThatIsCollectedOftenGetsBallastInItsFirstBusySecond(t *testing.T) {
	for first, want := range map[heapState]int{
		{live: 5, allocated: 500, collections: manyCollections}:     32,
		{live: 5, allocated: 500, collections: manyCollections - 1}: 0,
		{live: 100, allocated: 500, collections: manyCollections}:   0, // as one at its limit of memory is
	} {
		b := ballast{size: 32}
		if b.fit(first); len(b.memory) != want {
			t.Errorf("%+v: %d bytes of ballast, want %d", first, len(b.memory), want)
		}
	}
}
