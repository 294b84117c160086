package doctor

import (
	"strings"
	"testing"
	"time"
)

// O1217.
func TestAHistoryIsStaleOnlyIfEveryNodeThatKnowsOfItSaysSo(t *testing.T) {
	w := newWorld(5, 1)
	w.statuses["n1"].HistoryAge, w.statuses["n2"].HistoryAge = time.Hour, time.Second
	if said := texts(Diagnose(w.survey())); said != "" {
		t.Errorf("of a history that one node has just heard of, doctor said %q", said)
	}
	w.statuses["n2"].HistoryAge = 2 * time.Minute
	if said := texts(Diagnose(w.survey())); !strings.Contains(said, "cannot restore the last 2m0s") {
		t.Errorf("of a history that has stopped, doctor said %q", said)
	}
}
