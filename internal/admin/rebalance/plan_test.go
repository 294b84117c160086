package rebalance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// founded is a new cluster, with a load that is even over its slots.
func founded(nodes, groups int, load float64) *State {
	config, s := &cluster.Config{Groups: groups, Replicas: 5}, &State{}
	for i := range nodes {
		config.Nodes = append(config.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i), Zone: "abc"[i%3:][:1]})
	}
	s.Nodes, s.Free = config.Nodes, config.Names()
	for id, members := range config.FirstPlacement() {
		var voters []string
		for _, voter := range members.Voters {
			voters = append(voters, config.Name(voter))
		}
		s.Groups = append(s.Groups, Group{ID: id})
		s.place(id, voters...)
	}
	for slot := range s.Slots {
		s.Slots[slot] = Slot{Group: slot * groups / cluster.Slots, Load: load / cluster.Slots}
	}
	return s
}

func (s *State) place(group int, voters ...string) {
	s.Groups[group] = Group{ID: group, Leader: voters[0], Voters: voters, Heirs: voters[1:]}
}

func (s *State) grownBy(groups int) *State {
	for range groups {
		s.Groups = append(s.Groups, Group{ID: len(s.Groups)})
	}
	return s
}

// settle also checks that planning changes nothing, has one result, and leaves nothing for the next plan.
func settle(t *testing.T, s *State, isolate ...int) (Plan, *State) {
	t.Helper()
	plan, after, err := NewPlan(s, isolate)
	if err != nil {
		t.Fatal(err)
	}
	if again, _, _ := NewPlan(s, isolate); !reflect.DeepEqual(again, plan) {
		t.Fatal("the same state gave another plan")
	}
	if next, _, err := NewPlan(after, nil); err != nil || !next.IsEmpty() {
		t.Fatalf("the next plan has %d moves, %v and %v; error: %v", len(next.Moves), next.Leaders, next.Replicas, err)
	}
	return plan, after
}

func slotsMoved(plan Plan) (count int) {
	for _, move := range plan.Moves {
		count += len(move.Slots)
	}
	return count
}

func TestAnEvenOrNearlyIdleClusterIsLeftAlone(t *testing.T) {
	trickle := founded(15, 12, 0)
	trickle.Slots[7] = Slot{Load: 50, Bytes: 1 << 20}
	for i, s := range []*State{founded(15, 12, 0), founded(15, 12, 1e6), founded(5, 1, 1e6), trickle} {
		if plan, _ := settle(t, s); !plan.IsEmpty() || plan.Notes != nil {
			t.Errorf("cluster %d has the plan %v", i, plan)
		}
	}
}

func TestAHotCityStaysWhileItsNeighboursLeave(t *testing.T) {
	for _, groups := range []int{2, 12, 120} {
		s := founded(15, groups, 1000*float64(groups))
		s.Slots[7].Load = 5000
		plan, after := settle(t, s)
		sums, _ := after.sums()
		if after.Slots[7].Group != 0 || sums[0].Slots != 1 || slotsMoved(plan) != (cluster.Slots-1)/groups || len(plan.Moves) > mostHeirs || plan.Leaders != nil {
			t.Errorf("of %d groups, the hot one has %+v after %d moves of %d slots", groups, sums[0], len(plan.Moves), slotsMoved(plan))
		}
		after.Slots[7].Load = 0
		if atNight, _ := settle(t, after); !atNight.IsEmpty() || len(atNight.Notes) != 1 {
			t.Errorf("once the city is asleep, the plan is %v", atNight)
		}
	}
}

func TestOfTwoHotCitiesInAGroupTheCoolerMovesToAnEmptyOne(t *testing.T) {
	s := founded(15, 12, 12_000).grownBy(1)
	s.Slots[7].Load, s.Slots[8].Load = 5000, 9000
	if plan, _ := settle(t, s); fmt.Sprint(plan.Isolations) != "[{8 0} {7 12}]" {
		t.Errorf("got %v", plan.Isolations)
	}
}

func TestNewGroupsAreFilledEvenlyByAsFewSlotsAsThatTakes(t *testing.T) {
	for _, c := range []struct{ old, added int }{{12, 12}, {12, 1}, {1, 7}, {120, 1}, {120, 10}, {500, 500}} {
		plan, after := settle(t, founded(15, c.old, 1e5).grownBy(c.added))
		sums, _ := after.sums()
		share := cluster.Slots / float64(c.old+c.added)
		for _, g := range after.Groups {
			if got := float64(sums[g.ID].Slots); math.Abs(got-share) > 0.2*share {
				t.Errorf("%+v: group %d has %.0f slots, and not %.0f", c, g.ID, got, share)
			}
		}
		if moved := slotsMoved(plan); float64(moved) > 1.05*share*float64(c.added) {
			t.Errorf("%+v: %d slots move", c, moved)
		}
	}
}

func TestALargeGroupGivesDataAwayButNotToAFullDisk(t *testing.T) {
	s := founded(15, 4, 0)
	for slot := range cluster.Slots / 4 {
		s.Slots[slot].Bytes = 10 << 20
	}
	s.Groups[1].Full = true
	plan, after := settle(t, s)
	sums, total := after.sums()
	if sums[0].Bytes > total.Bytes/2 || slices.ContainsFunc(plan.Moves, func(m Move) bool { return m.To == 1 }) {
		t.Errorf("the groups end as %v", sums)
	}
}

func TestASlotIsIsolatedOnRequestOnlyIfAGroupIsLeftForTheRest(t *testing.T) {
	if plan, _ := settle(t, founded(5, 3, 0), 7, 8, 7); len(plan.Isolations) != 2 {
		t.Errorf("got %v", plan.Isolations)
	}
	for groups, slots := range map[int][]int{1: {7}, 2: {7, 8}, 3: {7, 8, 16000}} {
		if _, _, err := NewPlan(founded(5, groups, 0), slots); err == nil {
			t.Errorf("%d groups had room for %v", groups, slots)
		}
	}
}

func TestHotGroupsLeaveOneAnothersMachines(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*State)
		want   string
	}{
		"they are apart":                           {func(*State) {}, "[] []"},
		"two followers meet":                       {func(s *State) { s.place(1, "n5", "n3", "n7", "n8", "n9") }, "[] [{1 n3 n6}]"},
		"the cooler one's leader meets a follower": {func(s *State) { s.place(1, "n3", "n5", "n7", "n8", "n9") }, "[] [{0 n3 n6}]"},
		"the leaders meet":                         {func(s *State) { s.place(1, "n0", "n5", "n7", "n8", "n9") }, "[{1 n0 n5}] [{1 n0 n6}]"},
		"two nodes have one host":                  {func(s *State) { s.Nodes[6].Host, s.Nodes[3].Host = "h", "h" }, "[] [{1 n6 n12}]"},
		"a move was interrupted":                   {func(s *State) { s.place(1, "n5", "n3", "n7", "n8", "n9"); s.Groups[0].Joining = "n12" }, "[] [{0 n3 n12}]"},
		"the free node shares a rack": {func(s *State) {
			s.place(1, "n5", "n3", "n7", "n8", "n9")
			s.Nodes[6].Rack, s.Nodes[9].Rack = "r", "r"
		}, "[] [{1 n3 n12}]"},
		"no node is free": {func(s *State) { s.place(1, "n5", "n3", "n7", "n8", "n9"); s.Free = nil }, "[] [] [hot group 1 shares"},
	} {
		s := founded(15, 12, 0)
		s.Slots[7].Load, s.Slots[2000].Load = 9000, 8000
		s.place(0, "n0", "n1", "n2", "n3", "n4")
		s.place(1, "n5", "n6", "n7", "n8", "n9")
		c.change(s)
		plan, _ := settle(t, s)
		if got := fmt.Sprint(plan.Leaders, plan.Replicas, plan.Notes); !strings.HasPrefix(got, c.want) {
			t.Errorf("when %s: got %s, want %s", name, got, c.want)
		}
	}
}

// Cities of very different sizes are measured again and again, each time with an error of up to a tenth.
func TestPlansDoNotOscillate(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			s, cities, skew := founded(15+3*random.IntN(10), 2+random.IntN(40), 0).grownBy(random.IntN(3)*random.IntN(12)), 10<<random.IntN(9), 1.2*random.Float64()
			for rank := range cities {
				slot, size := &s.Slots[random.IntN(cluster.Slots)], math.Pow(float64(rank+1), -skew)
				slot.Load, slot.Bytes = 20_000*size, size*random.Float64()*(1<<30)
			}
			_, s = settle(t, s)
			sums, total := s.sums()
			for group, sum := range sums {
				if mean := total.Load / float64(len(s.Groups)); sum.Slots > 1 && sum.Load > 3*mean {
					t.Errorf("group %d is left with %+v, where the mean load is %.0f", group, sum, mean)
				}
			}
			truth, moved := s.Slots, map[int]bool{}
			for range 8 {
				for slot := range s.Slots {
					s.Slots[slot].Load = truth[slot].Load * (0.9 + 0.2*random.Float64())
				}
				plan, after, _ := NewPlan(s, nil)
				if s = after; plan.Isolations != nil { // which is for good
					clear(moved)
				}
				for _, move := range plan.Moves {
					for _, slot := range move.Slots {
						if moved[slot] {
							t.Fatalf("noise has moved slot %d twice", slot)
						}
						moved[slot] = true
					}
				}
			}
		})
	}
}

func TestAMoveOfAReplicaThatIsNoLongerWantedIsUndone(t *testing.T) {
	s := founded(15, 12, 0)
	s.Groups[0].Joining = "n12"
	s.Groups[1].Joining, s.Groups[1].Obstacle = "n13", "a voter is down"
	plan, _ := settle(t, s)
	if plan.IsEmpty() || fmt.Sprint(plan.Undone) != "[{0  n12}]" || !strings.Contains(fmt.Sprint(plan.Notes), "group 1 is moving a replica to n13") {
		t.Errorf("the plan undoes %v, and notes %v", plan.Undone, plan.Notes)
	}
}
