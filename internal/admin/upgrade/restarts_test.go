package upgrade

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRestartsComeInWavesOfOneVoterOfEachGroup(t *testing.T) {
	s := healthySurvey()
	if _, err := RestartWave(s, time.Minute); err == nil || !strings.Contains(err.Error(), "upgrade it first") {
		t.Errorf("of nodes that give no uptime: %v", err)
	}
	for _, status := range s.Statuses {
		status.Uptime = time.Hour
	}
	if _, err := RestartWave(s, -time.Minute); err == nil {
		t.Error("a time in the future was taken")
	}
	for _, want := range [][]string{{"b", "e"}, {"c", "f"}, {"a", "d"}, {}} {
		w, err := RestartWave(s, time.Minute)
		if err != nil || !slices.Equal(w.Restart, want) || w.Done != (len(want) == 0) {
			t.Fatalf("got %+v and %v, want %v", w, err, want)
		}
		for _, name := range w.Restart {
			s.Statuses[name].Uptime = time.Second
		}
	}
	if silence(s, "a"); !isUnfinished(RestartWave(s, time.Minute)) {
		t.Error("the restarts are done while a node is down")
	}
}

func isUnfinished(w Wave, err error) bool { return err == nil && !w.Done }
