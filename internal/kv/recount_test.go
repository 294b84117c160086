package kv

import (
	"errors"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
)

// The count must be right once a restore has mended it.
func TestARunningGroupCountsTheFieldsThatASpoiltHashHas(t *testing.T) {
	g := spoiltHash(t, level.Newest)
	var symptom error
	if client := (&connection{submit: g.submit}); string(client.do([]string{"HLEN", "h"})) == ":1089\r\n" {
		symptom = errors.New("HLEN counts the 100 fields that are gone")
	}
	knownbug.Expect(t, "N218", symptom)
	g.check(MendCounts(g.store.MemoryStore))
	g.want("989", "HLEN", "h")
	g.checkInvariants()
}
