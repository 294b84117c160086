package heal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// scene is a spare, n99, beside thirty voters that are dealt to three zones.
type scene struct {
	Spare
	view   SpareView
	silent []cluster.NodeID
}

func newScene(silent ...cluster.NodeID) *scene {
	s := &scene{silent: silent, view: SpareView{Self: 99, Now: time.Second, ReplaceAfter: time.Minute, Groups: map[cluster.GroupID]cluster.Members{}}}
	for id := cluster.NodeID(1); id <= 30; id++ {
		s.view.Nodes = append(s.view.Nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id), Zone: fmt.Sprint("z", id%3)})
	}
	return s
}

// pass lets time go by, in which leaders keep asking about some voters.
func (s *scene) pass(span time.Duration, asked ...cluster.NodeID) {
	for end := s.view.Now + span; s.view.Now < end; s.view.Now += AskEvery {
		for _, dead := range asked {
			s.Answer(Question{Dead: dead, Place: dead}, false, s.view)
		}
		s.Tick(s.view, s.view.Nodes, func(id cluster.NodeID) time.Duration {
			if slices.Contains(s.silent, id) {
				return time.Hour
			}
			return 0
		})
	}
}

func (s *scene) expect(t *testing.T, g cluster.GroupID, dead cluster.NodeID, want Verdict) {
	t.Helper()
	if got := s.Answer(Question{Group: g, Dead: dead, Place: dead, Claim: true}, false, s.view); got != want {
		t.Errorf("with %v silent, the claim of group %d for n%d got verdict %d, and not %d", s.silent, g, dead, got, want)
	}
}

func TestAnOutageIsOverAFifthOfTheMachinesOfAZoneOrOfTheCluster(t *testing.T) {
	for want, cases := range map[Verdict][][]cluster.NodeID{
		Granted: {{1}, {1, 4}, {1, 2, 3, 4, 5, 6}},
		Outage:  {{1, 4, 7}, {1, 2, 3, 5, 6, 8, 9}},
	} {
		for _, silent := range cases {
			s := newScene(silent...)
			s.pass(2*time.Minute, 1)
			s.expect(t, 0, 1, want)
		}
	}
	s := newScene(1, 4, 7)
	for _, id := range s.silent {
		s.view.Nodes[id-1].Host = "shared"
	}
	s.pass(2*time.Minute, 1)
	s.expect(t, 0, 1, Granted)
}

func TestTheLastToReturnFromAnOutageGetsTheWholeWait(t *testing.T) {
	s := newScene(1, 4, 7)
	s.pass(2*time.Minute, 1)
	s.silent = s.silent[:1]
	s.pass(50*time.Second, 1)
	s.expect(t, 0, 1, Watching)
}

func TestAGrantKeepsTheSpareForOneNodeUntilItLapses(t *testing.T) {
	s := newScene(1, 4)
	s.pass(2*time.Minute, 1, 4)
	s.expect(t, 0, 1, Granted)
	s.expect(t, 1, 4, Taken)
	s.pass(2*time.Minute, 4)
	s.expect(t, 1, 4, Granted)
}

func TestASpareWithOtherWorkIsTaken(t *testing.T) {
	s := newScene(1)
	s.pass(2*time.Minute, 1)
	s.view.Groups[5] = cluster.Members{Learners: []cluster.NodeID{99}}
	s.expect(t, 0, 1, Taken)
}

func TestASeatInTheCatalogKeepsTheSpareOnlyWhileThatVoterIsMissed(t *testing.T) {
	holding := func(place cluster.NodeID) cluster.Members {
		return cluster.Members{Voters: []cluster.NodeID{99}, StandIns: []cluster.StandIn{{Node: 99, For: place, Place: place}}}
	}
	s := newScene(1, 4)
	s.view.Groups[cluster.CatalogID] = holding(1)
	s.pass(2*time.Minute, 1, 4)
	s.expect(t, 0, 4, Taken)
	s.pass(2*time.Minute, 4)
	s.expect(t, 0, 4, Granted)
	s.expect(t, 1, 1, Taken)
	s.view.Groups[0] = holding(4)
	s.pass(2*time.Minute, 1)
	s.expect(t, 1, 1, Taken)
}

func TestSlowCopiesKeepOtherGroupsWaiting(t *testing.T) {
	s := newScene(1)
	for g := range cluster.GroupID(MaxCopies) {
		s.view.Groups[g] = cluster.Members{Learners: []cluster.NodeID{99}, StandIns: []cluster.StandIn{{Node: 99, For: 1, Place: 1}}}
	}
	s.pass(2*time.Minute, 1)
	s.expect(t, MaxCopies, 1, Ready)
}

func TestAnUrgentGroupGoesFirst(t *testing.T) {
	s := newScene(1)
	s.pass(time.Minute-time.Second, 1)
	s.Answer(Question{Group: 7, Dead: 1, Place: 1}, true, s.view)
	s.pass(2*time.Second, 1)
	s.expect(t, 0, 1, Ready)
	if s.Answer(Question{Group: 7, Dead: 1, Place: 1, Claim: true}, true, s.view) != Granted {
		t.Error("the urgent group must wait")
	}
	s.pass(2*freshFor, 1)
	s.expect(t, 0, 1, Granted)
}

func TestALeaderKeepsToTheSpareThatHasBegunUntilThatIsDeadToo(t *testing.T) {
	v := View{Self: 1, Members: cluster.Members{Voters: []cluster.NodeID{1, 2, 3}}, FullSize: 3, ReplaceAfter: time.Minute, Finalized: true}
	c := Open(3, 0)
	for now, want := range map[time.Duration]Step{30 * time.Second: {Unanswered, 5}, 2 * time.Minute: {Claiming, 4}} {
		v.Now = now
		c.Hear(1, Silent, now)
		c.Hear(4, Ready, now)
		if got := c.Next(v, []cluster.NodeID{4, 5}, []cluster.NodeID{5}); got != want {
			t.Errorf("after %s the step is %v, and not %v", now, got, want)
		}
	}
}

func TestAVoterThatReturnsAfterThePromotionStaysIfItLeadsOrTheSpareIsSilent(t *testing.T) {
	members := cluster.Members{Voters: []cluster.NodeID{1, 2, 3, 4}, StandIns: []cluster.StandIn{{Node: 4, For: 3}}}
	for leader, silent := range map[cluster.NodeID]cluster.NodeID{3: 0, 1: 4} {
		silences := map[cluster.NodeID]time.Duration{silent: time.Hour}
		v := View{Self: leader, Members: members, FullSize: 3, Silence: func(id cluster.NodeID) time.Duration { return silences[id] }}
		if got := Open(3, 0).Next(v, nil, nil); got != (Step{Returned, 4}) {
			t.Errorf("led by n%d, the step is %v", leader, got)
		}
	}
}

func TestALearnerIsKeptWhileItsDiskWorksOrNoOtherSpareIsLeft(t *testing.T) {
	members := cluster.Members{Voters: []cluster.NodeID{1, 2, 3}, Learners: []cluster.NodeID{4}, StandIns: []cluster.StandIn{{Node: 4, For: 3}}}
	for name, test := range map[string]struct {
		isFull, syncs bool
		others        []cluster.NodeID
		want          State
	}{
		"slow":           {false, true, []cluster.NodeID{5}, Filling},
		"stalled":        {false, false, []cluster.NodeID{5}, SpareStuck},
		"full":           {true, true, []cluster.NodeID{5}, SpareStuck},
		"the only spare": {false, false, nil, Filling},
	} {
		silences := map[cluster.NodeID]time.Duration{3: time.Hour}
		v := View{Self: 1, Members: members, FullSize: 3, ReplaceAfter: time.Minute, Silence: func(id cluster.NodeID) time.Duration { return silences[id] }}
		c, disk, step := Open(3, 0), Disk{IsFull: test.isFull}, Step{}
		for v.Now = time.Second; v.Now < 2*time.Minute; v.Now += time.Second {
			if test.syncs {
				disk.Syncs++
			}
			v.Troubled = map[cluster.NodeID]Disk{4: disk}
			if step = c.Next(v, test.others, nil); v.Now < time.Minute && step.State != Filling {
				t.Fatalf("%s: after %v the step is %v", name, v.Now, step)
			}
		}
		if step.State != test.want {
			t.Errorf("%s: the step is %v", name, step)
		}
	}
}

func TestAHoldCoversItsSubjectUntilItEndsOrIsReleased(t *testing.T) {
	now, n := time.Unix(1e9, 0), cluster.Node{Name: "n1", Zone: "a"}
	for hold, covers := range map[Hold]bool{{}: true, {Node: "n1"}: true, {Zone: "a"}: true, {Node: "n2"}: false, {Zone: "b"}: false} {
		hold.Until = now.Add(time.Hour)
		holds := Holds{}.With(hold)
		if holds.Cover(n, now) != covers || holds.Cover(n, hold.Until) || holds.Without(hold).Cover(n, now) || len(holds.InForce(hold.Until)) > 0 {
			t.Errorf("the hold on %s is misjudged", hold.Subject())
		}
	}
}
