package upgrade

import (
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

func upgradedSurvey() *api.Survey {
	s := healthySurvey()
	install(s, newProgram, "abcdef")
	return s
}

func expectAdvice(t *testing.T, want string, w Wave, err error) {
	t.Helper()
	var text strings.Builder
	if err == nil {
		err = w.Print(&text)
	}
	if err != nil {
		text.WriteString("error: " + err.Error())
	}
	if !strings.Contains(text.String(), want) {
		t.Errorf("the advice is %q; want %q", &text, want)
	}
}

func TestTheWayBackEndsWithTheFirstRaise(t *testing.T) {
	s := upgradedSurvey()
	w, err := NextWave(s, newProgram)
	expectAdvice(t, "you can still go back", w, err)
	w, err = WaveBack(s, newProgram, false)
	expectAdvice(t, "restart now", w, err)

	for _, raise := range []func(*api.Status){
		func(e *api.Status) { e.Disk.Level = 2 },
		func(e *api.Status) { e.Groups = []core.GroupStatus{{Level: 2}} },
	} {
		s := upgradedSurvey()
		raise(s.Statuses["e"])
		w, err = NextWave(s, newProgram)
		expectAdvice(t, "there is no way back; run holdfast finalize", w, err)
		w, err = WaveBack(s, newProgram, false)
		expectAdvice(t, "error: e is at level 2, so there is no way back", w, err)
	}
}

func TestTheWayBackToAProgramOfTheSameLevelOutlastsFinalize(t *testing.T) {
	s := upgradedSurvey()
	s.Statuses["e"].Disk.Level = 2
	w, err := WaveBack(s, newProgram, true)
	expectAdvice(t, "restart now", w, err)

	install(s, Program{"before the patch", newProgram.Levels}, "b")
	w, err = WaveBack(s, newProgram, false)
	expectAdvice(t, "restart now", w, err)
}

func TestOnlyAProgramThatCannotTalkWithThisOneStopsTheRoll(t *testing.T) {
	s, third := upgradedSurvey(), Program{"third", level.Range{Oldest: 2, Newest: 3}}
	w, err := NextWave(s, third) // the data is still at level 1
	expectAdvice(t, "restart now", w, err)
	install(s, oldProgram, "c")
	w, err = NextWave(s, third)
	expectAdvice(t, "error: c runs a program of level 1", w, err)
}

func TestASilentSpareIsWaitedForUnlessItIsMarkedRetired(t *testing.T) {
	for _, retired := range []bool{false, true} {
		s := upgradedSurvey()
		s.Cluster.Nodes = append(s.Cluster.Nodes, cluster.Node{Name: "spare", Added: true, Retired: retired})
		silence(s, "spare")
		w, err := NextWave(s, newProgram)
		if refusal := checkFinalize(s, 2, nil); err != nil || w.Done != retired || (refusal == nil) != retired {
			t.Errorf("with retired = %v, the wave is %+v, %v, and finalize says %v", retired, w, err, refusal)
		}
	}
}

func TestNoNodeGoesBackWhileASilentOneMayHaveBeenRaised(t *testing.T) {
	s := upgradedSurvey()
	s.Cluster.Nodes = append(s.Cluster.Nodes, cluster.Node{Name: "spare", Added: true})
	silence(s, "spare")
	w, err := WaveBack(s, newProgram, false)
	expectAdvice(t, "only spare can say", w, err)

	install(s, oldProgram, "c")
	w, err = WaveBack(s, newProgram, false)
	expectAdvice(t, "restart now", w, err)
}
