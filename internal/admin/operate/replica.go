package operate

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// MoveReplica is met when one group's replica has left a node for another.
func MoveReplica(group int, from, to string) Goal {
	return func(s *api.Survey) ([]Task, error) {
		switch g := s.Group(group); {
		case !g.Led:
			return []Task{leaderless(g)}, nil
		case !g.Has(from):
			return nil, nil
		case Joining(s, g) != to && (Joining(s, g) != "" || slices.Contains(g.Voters, to)):
			return nil, fmt.Errorf("group %d: %s", group, anotherChange)
		case len(g.Voters) < s.FullSize(g):
			return nil, fmt.Errorf("group %d is short of voters; first run `holdfast add` with a node that can join it", group)
		default:
			return []Task{moveReplica(s, g, from, to)}, nil
		}
	}
}

// IsLeftToOthers reports whether a group's move of a replica may well be a repair or a drain, which must not be undone.
func IsLeftToOthers(s *api.Survey, g api.Group) bool {
	holds := s.Holds()
	isShort := len(g.Voters) < s.FullSize(g) || len(without(failedVoters(g), Joining(s, g))) > 0
	return isShort || slices.ContainsFunc(g.Voters, func(name string) bool {
		n, _ := s.Cluster.Named(name)
		return n.Retired || holds.Drained(n)
	})
}

// UndoIdleMove is met when a group's members have changed. It removes the one that is joining, if that has been ready for
// its next step for some time. Any command that was still moving it would have taken that step.
func UndoIdleMove(group int, joining string, idle time.Duration) Goal {
	var members string
	readyAt := time.Now()
	return func(s *api.Survey) ([]Task, error) {
		g := s.Group(group)
		if !g.Led {
			return []Task{leaderless(g)}, nil
		}
		present := fmt.Sprint(g.Voters, g.Learners)
		if members = cmp.Or(members, present); present != members || Joining(s, g) != joining {
			return nil, nil
		}
		if IsLeftToOthers(s, g) {
			return []Task{{Group: group, Begun: true, Wait: "a voter is down or leaving; see `holdfast doctor`"}}, nil
		}
		if next := moveReplica(s, g, "", joining); next.Wait != "" && s.Statuses[joining] != nil {
			readyAt = time.Now()
			return []Task{next}, nil
		}
		if time.Since(readyAt) < idle {
			return []Task{{Group: group, Begun: true, Wait: "another command may still be moving a replica to " + joining}}, nil
		}
		return []Task{remove(g, joining)}, nil
	}
}

// Joining names the member that is on its way to taking a voter's place in a group, if there is one.
func Joining(s *api.Survey, g api.Group) string {
	if extra := extraVoter(s, g); extra != "" || len(g.Learners) == 0 {
		return extra
	}
	return g.Learners[0]
}
