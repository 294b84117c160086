package operate

import (
	"fmt"
	"slices"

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

// Joining names the member that is on its way to taking a voter's place in a group, if there is one.
func Joining(s *api.Survey, g api.Group) string {
	if extra := extraVoter(s, g); extra != "" || len(g.Learners) == 0 {
		return extra
	}
	return g.Learners[0]
}
