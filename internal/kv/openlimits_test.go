package kv

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

func TestAFailedBlockingMoveWakesTheNextWaiter(t *testing.T) {
	g, hinted := newGroup(t), []uint32(nil)
	g.want("1", "RPUSH", "{t}from", "job")
	g.want("OK", "SET", "{t}to", "no list")
	g.machine.OnChange(func(key uint32) { hinted = append(hinted, key) })
	g.want("-"+string(errWrongType), "BLMOVE", "{t}from", "{t}to", "LEFT", "LEFT", "0")
	if !slices.Contains(hinted, keyspace.Hash([]byte("{t}from"))) {
		t.Error("those who wait for the list get no hint")
	}
}

// refusalOf returns the known refusal, if a command gets it. Any other error fails the test.
func (g *group) refusalOf(known replyError, words ...string) error {
	g.t.Helper()
	if reply := g.do(words...); reply == "-"+string(known) {
		return errors.New(reply)
	} else if strings.HasPrefix(reply, "-") {
		g.t.Fatalf("%q got %s", words, reply)
	}
	return nil
}

// nameWithHash runs XXH64 backwards, for a name of eight bytes.
func nameWithHash(h uint64) string {
	const prime1, prime2, prime3, prime4, prime5 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579, 2870177450012600261
	inverse := func(odd uint64) uint64 {
		guess := odd
		for range 5 {
			guess *= 2 - odd*guess
		}
		return guess
	}
	h = (h ^ h>>32) * inverse(prime3)
	h = (h ^ h>>29 ^ h>>58) * inverse(prime2)
	h = bits.RotateLeft64(((h^h>>33)-prime4)*inverse(prime1), -27) ^ (prime5 + 8)
	return string(binary.LittleEndian.AppendUint64(nil, bits.RotateLeft64(h*inverse(prime1), -31)*inverse(prime2)))
}

func TestHSCANGetsPastLargeFieldsWhoseNamesCollide(t *testing.T) {
	g := newGroup(t)
	for i := range uint64(9) {
		name := nameWithHash(i<<32 | 7)
		if keyspace.Hash([]byte(name)) != 7 {
			t.Fatal("the names do not collide")
		}
		g.want("1", "HSET", "h", name, strings.Repeat("v", MaxValue))
	}
	knownbug.Expect(t, "A7", g.refusalOf(errReplySize, "HSCAN", "h", "0", "COUNT", "1"))
}
