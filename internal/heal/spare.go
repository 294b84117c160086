package heal

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// MaxCopies is how many groups a spare joins at a time.
const MaxCopies = 4

// Spare is a spare's side of healing. A restart loses nothing but the time that it has watched,
// since the groups' members say whose place it has begun to take.
type Spare struct {
	watches []*watch
}

// watch follows one voter for as long as leaders keep asking about it.
type watch struct {
	dead, place cluster.NodeID
	began       time.Duration
	askedAt     time.Duration
	// aloneSince is when the voter's silence was last seen to be part of an outage.
	aloneSince time.Duration
	outage     bool
	unrelated  map[cluster.NodeID]bool
	// urgentUntil keeps other groups waiting behind the catalog.
	urgentUntil time.Duration
	grants      map[cluster.GroupID]time.Duration
}

// SpareView is what a spare knows of the cluster.
type SpareView struct {
	Self         cluster.NodeID
	Nodes        cluster.Nodes
	Groups       map[cluster.GroupID]cluster.Members // those that it is a member of
	Now          time.Duration
	ReplaceAfter time.Duration
}

// Answer takes a question about a voter that this node has not heard either. An urgent group goes before all others.
func (s *Spare) Answer(q Question, urgent bool, v SpareView) Verdict {
	if !s.isFreeFor(q.Place, v) {
		return Taken
	}
	w := s.watchOf(q.Dead, v.Now)
	w.place, w.askedAt = q.Place, v.Now
	for _, id := range q.Unrelated {
		w.unrelated[id] = true
	}
	switch {
	case w.outage:
		return Outage
	case v.Now-w.aloneSince < v.ReplaceAfter:
		if urgent {
			w.urgentUntil = v.Now + freshFor
		}
		return Watching
	case !q.Claim, !urgent && (v.Now < w.urgentUntil || w.copiesBeside(q.Group, v) >= MaxCopies):
		return Ready
	}
	w.grants[q.Group] = v.Now
	return Granted
}

// isFreeFor reports whether the spare has begun to take this place, or else has no other work. The catalog is copied first and
// at once, so a voter that returns may leave it with that seat alone. The seat binds it only while leaders ask about that voter.
func (s *Spare) isFreeFor(place cluster.NodeID, v SpareView) bool {
	var seat cluster.NodeID
	working := false
	for g, members := range v.Groups {
		switch held := members.PlaceOf(v.Self); {
		case g == cluster.CatalogID:
			seat = held
		case held == place:
			return true
		default:
			working = true
		}
	}
	return !working && !slices.ContainsFunc(s.watches, func(w *watch) bool { return w.place != place && (len(w.grants) > 0 || w.place == seat) })
}

func (s *Spare) watchOf(dead cluster.NodeID, now time.Duration) *watch {
	i := slices.IndexFunc(s.watches, func(w *watch) bool { return w.dead == dead })
	if i < 0 {
		i, s.watches = len(s.watches), append(s.watches, &watch{
			dead: dead, began: now, aloneSince: now,
			unrelated: map[cluster.NodeID]bool{}, grants: map[cluster.GroupID]time.Duration{},
		})
	}
	return s.watches[i]
}

// copiesBeside counts the other groups that are filling the spare, or have its leave to.
func (w *watch) copiesBeside(asker cluster.GroupID, v SpareView) (copies int) {
	for _, members := range v.Groups {
		if !members.IsVoter(v.Self) {
			copies++
		}
	}
	for g := range w.grants {
		if _, joined := v.Groups[g]; !joined && g != asker {
			copies++
		}
	}
	return copies
}

// Idle reports whether the spare watches nobody, and so needs no Tick.
func (s *Spare) Idle() bool { return len(s.watches) == 0 }

// Tick brings the watches up to date, and returns the nodes to call on. It takes the nodes
// that vote in any group, and how long ago each was last heard.
func (s *Spare) Tick(v SpareView, voters []cluster.Node, silence func(cluster.NodeID) time.Duration) (call []cluster.NodeID) {
	// A spare that nobody asks may be cut off itself, so that time must not count against the voter.
	s.watches = slices.DeleteFunc(s.watches, func(w *watch) bool { return v.Now-w.askedAt > max(freshFor, v.ReplaceAfter/20) })
	for _, w := range s.watches {
		maps.DeleteFunc(w.grants, func(_ cluster.GroupID, at time.Duration) bool { return v.Now-at > 2*freshFor })
		missing := slices.DeleteFunc(slices.Clone(voters), func(n cluster.Node) bool {
			return n.ID == v.Self || w.unrelated[n.ID] || silence(n.ID) <= v.Now-w.began
		})
		dead, _ := v.Nodes.Node(w.dead)
		if w.outage = isOutage(missing, voters) || isOutage(inZone(missing, dead.Zone), inZone(voters, dead.Zone)); w.outage {
			w.aloneSince = v.Now // when it ends, the last machine to return gets the whole wait
		}
		call = append(call, w.dead)
		for _, n := range missing {
			call = append(call, n.ID)
		}
	}
	slices.Sort(call)
	return slices.Compact(call)
}

// isOutage reports whether several machines are missing, and more than a fifth of all. They
// have then most likely lost their power or their network, and will return with their data.
func isOutage(missing, all []cluster.Node) bool {
	lost := countMachines(missing)
	return lost > 1 && 5*lost > countMachines(all)
}

func countMachines(nodes []cluster.Node) int {
	machines := map[string]bool{}
	for _, n := range nodes {
		machines[n.Machine()] = true
	}
	return len(machines)
}

func inZone(nodes []cluster.Node, zone string) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return n.Zone != zone })
}
