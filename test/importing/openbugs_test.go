package importing

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// The source comes back from a file that lacks one key of four. The other three must stay.
func TestAnImportKeepsWhatASourceLostWithAFewOfItsKeys(t *testing.T) {
	s, to := startSource(t), emptyTarget(t, startCluster(t))
	run(t, s, "MSET a 1 b 2 c 3; SAVE; SET unsaved 4")
	j := to.start(t, s.flags, "--follow")
	j.awaitFollowing(t, 1)
	to.answers(t, "4", "GET", "unsaved")
	s.restart(t)
	var symptom error
	await(t, "the import to notice", func() bool {
		if count, err := to.Exists(t.Context(), "unsaved").Result(); err == nil && count == 0 {
			symptom = errors.New("the import deleted the only copy of a key that the source had lost")
		}
		return symptom != nil || strings.Contains(j.output(), "were kept")
	})
	to.answers(t, "1", "GET", "a")
	to.answers(t, "2", "GET", "b")
	to.answers(t, "3", "GET", "c")
	must(t, symptom)
}

// The stream must be copied all the same.
func TestAnImportVerifiesAStreamOfVeryManyConsumers(t *testing.T) {
	s, to := startSource(t), emptyTarget(t, startCluster(t))
	addCrowdedStream(t, s)
	var symptom error
	if j := to.start(t, s.flags); j.Wait() != nil {
		if !strings.Contains(j.output(), `key "jobs": it cannot be compared`) {
			t.Fatal(j.output())
		}
		symptom = errors.New("the import lists the stream as one that it cannot compare")
	}
	to.answers(t, "2", "XLEN", "jobs")
	knownbug.Expect(t, "N215", symptom)
}

// Even the exact size of a compressed list says nothing of its replies. With EVAL_RO no key may be evicted.
func TestReadingACompressedListMakesNoSourceEvict(t *testing.T) {
	c := startCluster(t)
	evictions := func(right string) error {
		s, to := startSource(t), emptyTarget(t, c)
		run(t, s, "CONFIG SET list-compress-depth 1; ACL SETUSER reader "+right)
		must(t, s.Eval(t.Context(), `for i = 1, 1000 do redis.call('SET', i, i); redis.call('RPUSH', 'list', i) end
			for i = 1, 100 do redis.call('RPUSH', 'list', string.rep('x', 100000)) end return 1`, nil).Err())
		run(t, s, fmt.Sprint("CONFIG SET maxmemory-policy allkeys-lru maxmemory ", s.counter(t, "Memory", "used_memory")+5<<20))
		ended := to.start(t, s.flags).Wait()
		if evicted := s.counter(t, "Stats", "evicted_keys"); evicted > 0 && ended != nil {
			return fmt.Errorf("the source evicted %d keys", evicted)
		} else if evicted > 0 || ended != nil {
			t.Fatalf("the source evicted %d keys, and the import ended with %v", evicted, ended)
		}
		return nil
	}
	must(t, evictions("+eval_ro"))
	knownbug.Allow(t, "N225", evictions("-eval_ro"))
}
