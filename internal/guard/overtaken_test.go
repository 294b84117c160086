package guard_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica/replicatest"
	"github.com/tarrow/holdfast/internal/sim/script"
)

// The script's elections are not compared, since they are the symptom. Its verb "judge" names the winner.
func TestAVoterWaitsForAWinnerWhoseEntryOvertakesItsNews(t *testing.T) {
	var symptom error
	script.Walk(t, "testdata/openbugs/entry_before_news", func(t *testing.T, d *datadriven.TestData, _ *strings.Builder) *script.Stage {
		stage := replicatest.Start(t, d, new(strings.Builder))
		stage.Verbs["judge"] = func(l *script.Line) {
			if !stage.Facts["leads"](l.Node(), l) {
				symptom = errors.New("the winner of a bare majority resigned within 1.3 s")
			}
		}
		return stage
	})
	knownbug.Expect(t, "L710", symptom)
}
