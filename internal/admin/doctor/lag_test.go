package doctor

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// lacks has every leader say what a node lacks of each group, and how long it should take.
func (w *world) lacks(name string, bytes int, behind bool, doneIn time.Duration) {
	w.eachView(name,
		func(p *core.PeerStatus) { p.LagBytes, p.CaughtUpIn = bytes, doneIn },
		func(f *core.FollowerStatus) { f.Lag, f.LagBytes, f.Behind = 100, bytes, behind })
}

// moveLeads gives each group's lead to the voter that choose returns.
func (w *world) moveLeads(choose func(core.GroupStatus) string) {
	for _, before := range w.survey().Groups {
		leader := choose(before.GroupStatus)
		for name := range before.Replicas {
			groups := w.statuses[name].Groups
			g := &groups[slices.IndexFunc(groups, func(g core.GroupStatus) bool { return g.ID == before.ID })]
			g.Leader, g.Role, g.Followers = leader, "follower", nil
			for _, voter := range g.Voters {
				if name == leader && voter != leader {
					g.Role, g.Followers = "leader", append(g.Followers, core.FollowerStatus{Node: voter, Supporting: true})
				}
			}
		}
	}
}

// restart moves the leads of a node or zone to the other voters in turn.
func (w *world) restart(place string) {
	zones, turn := w.survey().Zones, 0
	isDown := func(name string) bool { return name == place || zones[name] == place }
	w.moveLeads(func(g core.GroupStatus) string {
		if !isDown(g.Leader) {
			return g.Leader
		}
		turn++
		others := slices.Sorted(slices.Values(slices.DeleteFunc(slices.Clone(g.Voters), isDown)))
		return others[turn%len(others)]
	})
}

func TestWhatANodeLacks(t *testing.T) {
	const advice = "; wait for that before the next restart"
	for name, test := range map[string]struct {
		harm func(*world)
		want string
	}{
		"bytes in flight": {func(w *world) { w.lacks("n3", 8<<20, false, time.Second) }, ""},
		"gaining": {func(w *world) { w.lacks("n3", 8<<20, true, 20*time.Second) },
			"n3 is catching up: it lacks 16.0 MiB in 2 groups, and should be done in 20s" + advice},
		"one leader waits for the other": {func(w *world) {
			w.lacks("n3", 8<<20, true, 20*time.Second)
			for i := range w.statuses["n0"].Peers {
				w.statuses["n0"].Peers[i].CaughtUpIn = 0
			}
		}, "n3 is catching up: it lacks 16.0 MiB in 2 groups, and should be done in 40s" + advice},
		"two of five": {func(w *world) { w.lacks("n3", 100, true, 0); w.lacks("n4", 1<<30, true, 0) },
			"2 groups (0 and 1) are down to a bare majority; restart nothing until that is mended\n" +
				"n3 and n4 are catching up: n4, the furthest behind, lacks 2.0 GiB in 2 groups, and is not gaining" + advice},
	} {
		w := newWorld(5, 2)
		w.moveLeads(func(g core.GroupStatus) string { return []string{"n0", "n1"}[g.ID] })
		test.harm(w)
		if got := texts(Diagnose(w.survey())); got != test.want {
			t.Errorf("%s:\n got %q\nwant %q", name, got, test.want)
		}
	}
}

func TestPiledLeadsAreNamedAndBalanceCuresThem(t *testing.T) {
	for name, test := range map[string]struct {
		nodes, groups int
		restarted     []string
		want          string
	}{
		"one node restarted":    {5, 120, []string{"n2"}, ""},
		"too few to matter":     {5, 10, []string{"b", "c"}, ""},
		"a zone restarted":      {15, 120, []string{"c"}, "zone a leads 60 and zone b leads 60"},
		"one replica to a node": {600, 120, []string{"c"}, "zone a leads 66 and zone b leads 54"},
		"nodes within zones":    {5, 120, []string{"n3", "n1", "n3"}, "zone c leads 40, n0 leads 39 and n4 leads 39"},
	} {
		w := newWorld(test.nodes, test.groups)
		for _, place := range test.restarted {
			w.restart(place)
		}
		if test.want != "" {
			test.want = "leads have piled up: " + test.want + " of the 120 groups; run `holdfast balance`"
		}
		if got := texts(Diagnose(w.survey())); got != test.want {
			t.Errorf("%s:\n got %q\nwant %q", name, got, test.want)
		}
		for moves := w.survey().BalancingMoves(); len(moves) > 0; moves = w.survey().BalancingMoves() {
			w.moveLeads(func(g core.GroupStatus) string { return cmp.Or(moves[g.ID], g.Leader) })
		}
		leads := map[string]int{}
		for _, g := range w.survey().Groups {
			leads[w.survey().Zones[g.Leader]]++
		}
		if got := texts(Diagnose(w.survey())); got != "" || leads["c"] < test.groups/5 {
			t.Errorf("%s: after balancing, the zones lead %v, and doctor says %q", name, leads, got)
		}
	}
}
