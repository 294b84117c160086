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

// ObstacleToUndoing says why a group's move of a replica may well be another command's or a repair, or is empty.
func ObstacleToUndoing(s *api.Survey, g api.Group) string {
	holds, joining := s.Holds(), Joining(s, g)
	staying := without(g.Voters, joining)
	isLeaving := func(name string) bool {
		n, _ := s.Cluster.Named(name)
		return n.Retired || holds.Drained(n)
	}
	crowdsZone := func(name string) bool {
		return votersByZone(s, staying)[s.Zones[name]] > s.Cluster.ZoneLimit(len(staying))
	}
	switch {
	case joining == "":
	case len(staying) < s.FullSize(g) || len(without(failedVoters(g), joining)) > 0 || slices.ContainsFunc(staying, isLeaving):
		return "a voter is missing, down or leaving; see `holdfast doctor`"
	case len(staying) > s.FullSize(g) || slices.ContainsFunc(staying, crowdsZone):
		return "the other voters are too many, or too many are in one zone; see `holdfast doctor`"
	case s.Statuses[joining] != nil && moveReplica(s, g, "", joining).Wait != "":
		return fmt.Sprintf("%s has yet to catch up; run this again once it has, or take its replicas away with `holdfast drain %[1]s`", joining)
	}
	return ""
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
		if obstacle := ObstacleToUndoing(s, g); obstacle != "" {
			readyAt = time.Now()
			return []Task{{Group: group, Begun: true, Wait: obstacle}}, nil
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
