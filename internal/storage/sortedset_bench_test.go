package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkLargeSortedSet is short enough to profile. Run it with -benchtime 1x.
func BenchmarkLargeSortedSet(b *testing.B) {
	const members = 100_000
	m := newEmptyMachine(b)
	m.fill("ZADD z", members, func(i int) string { return fmt.Sprint(rand.N(members), " driver:", i) })
	m.timeEach("ZADD that moves a member", members, func() []string { return wordsOf("ZADD z %d driver:%d", rand.N(members), rand.N(members)) })
}
