package importing

import (
	"errors"
	"strings"
	"testing"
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
