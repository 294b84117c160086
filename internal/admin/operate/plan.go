package operate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// A Goal works out what is left to do in a cluster. It does no I/O. An
// error means that the goal cannot be met, however long one waits.
type Goal func(*api.Survey) ([]Task, error)

// Task is the next thing to happen in a group that has yet to meet a goal.
type Task struct {
	Group int
	// Step is set if there is one to take. Otherwise Wait says why not.
	Step api.Step
	Wait string
	// Begun means that the group is part of the way through moving a replica.
	Begun bool
	// Copying means that the wait is for a snapshot, which may take hours.
	Copying bool
}

func step(g api.Group, action api.Action, name string) Task {
	if !g.Led {
		return leaderless(g)
	}
	return Task{
		Group: g.ID, Begun: action != api.AddLearner,
		Step: api.Step{Group: g.ID, Action: action, Node: name, MembersIndex: g.MembersIndex},
	}
}

func leaderless(g api.Group) Task {
	return Task{Group: g.ID, Wait: "no leader answers, and only a leader with a majority can change a group"}
}

// moveReplica returns the next step in moving a group's replica from one node
// to another.
func moveReplica(s *api.Survey, g api.Group, from, to string) Task {
	switch {
	case !g.Led:
		return leaderless(g)
	case slices.Contains(g.Voters, to):
		return remove(g, from)
	case s.Statuses[to] == nil:
		return Task{Group: g.ID, Begun: g.Has(to), Wait: fmt.Sprintf("%s does not answer (%s); start it", to, s.Unreachable[to])}
	case isFull(s, to):
		return Task{Group: g.ID, Begun: g.Has(to), Wait: "the disk of " + to + " is full; give it room, or choose another node"}
	}
	// A promotion that no removal can follow leaves the group with a bare majority, and a learner holds up its healing.
	if wait, must := awaitVoters(s, g, from, to, len(g.Voters)+1); must && from != "" {
		return wait
	}
	if !g.Has(to) {
		return addLearner(s, g, to)
	}
	for _, follower := range g.Followers {
		if follower.Node == to && follower.Snapshot {
			return Task{Group: g.ID, Begun: true, Copying: true, Wait: "copying its data to " + to}
		}
	}
	if own := g.Replicas[to]; !own.Ready || own.Applied == 0 {
		return Task{Group: g.ID, Begun: true, Wait: to + " is catching up; if that lasts, the log of " + g.Leader + " says why"}
	}
	return step(g, api.Promote, to)
}

// awaitVoters reports whether a move must wait, since too few voters work for from to leave a list of so many. One that is in contact
// and recovering needs only time. Its snapshot does not count as copying, since nothing here shows that it advances.
func awaitVoters(s *api.Survey, g api.Group, from, to string, voters int) (task Task, must bool) {
	failed := without(failedVoters(g), from)
	if mayLoseOne(voters, len(failed)) {
		return Task{}, false
	}
	task = Task{Group: g.ID, Begun: g.Has(to)}
	heard := s.Heard()
	var recovering []string
	for _, f := range g.Followers {
		if slices.Contains(failed, f.Node) && f.Recovering && heard[f.Node] && !isFull(s, f.Node) {
			recovering, failed = append(recovering, f.Node), without(failed, f.Node)
		}
	}
	if mayLoseOne(voters, len(failed)) {
		task.Wait = fmt.Sprintf("%s cannot leave it until %s has caught up", from, strings.Join(recovering, " or "))
		return task, true
	}
	task.Wait = fmt.Sprintf("too few of its voters work for %s to leave it; first start or replace %s", from, strings.Join(failed, " or "))
	if g.Has(to) {
		task.Wait += fmt.Sprintf(", and if that waits for this change, undo this one with `holdfast drain %s`", to)
	}
	return task, true
}

func isFull(s *api.Survey, name string) bool {
	return s.Statuses[name] != nil && s.Statuses[name].Disk.Full
}

// failedVoters lists the voters that do not support a group's leader.
func failedVoters(g api.Group) (names []string) {
	for _, follower := range g.Followers {
		if !follower.Supporting && slices.Contains(g.Voters, follower.Node) {
			names = append(names, follower.Node)
		}
	}
	return names
}

// mayLoseOne reports whether a leader would let a voter go while some of the others have failed. Those
// that stay and work must be a majority of the list, or all that is left of a list of two.
func mayLoseOne(voters, failed int) bool { return voters-failed-1 >= min(voters/2+1, voters-1) }

// addLearner first checks that every node means the same machine by the new
// member's ID. A node that did not know it could not reach it, and clients of
// that node would be sent astray. A node that its peers do not hear is passed over, as one that is down is.
func addLearner(s *api.Survey, g api.Group, name string) Task {
	roster, heard := api.Roster(s.Cluster), s.Heard()
	for _, status := range s.Answers() {
		if isHeard, isPeer := heard[status.Node]; status.Roster != roster && (isHeard || !isPeer) {
			return Task{Group: g.ID, Wait: status.Node + " has a different cluster file; copy this one to every node"}
		}
	}
	return step(g, api.AddLearner, name)
}

func remove(g api.Group, name string) Task {
	if g.Leader == name {
		return step(g, api.MoveLeader, "")
	}
	return step(g, api.Remove, name)
}

// keepsZoneRule reports whether a group may have to in the place of from,
// whether or not to is a voter yet. A swap within a zone is always allowed,
// since it makes nothing worse.
func keepsZoneRule(s *api.Survey, g api.Group, from, to string) bool {
	if s.Zones[from] == s.Zones[to] {
		return true
	}
	others := without(without(g.Voters, from), to)
	return votersByZone(s, others)[s.Zones[to]] < s.Cluster.ZoneLimit(len(others)+1)
}

// crowding says how much a node would fail together with a group's voters, but for one that is leaving.
func crowding(s *api.Survey, g api.Group, leaving, name string) int {
	n, _ := s.Cluster.Named(name)
	return s.Cluster.Nodes.Crowding(n, idsOf(s, without(g.Voters, leaving)))
}

func idsOf(s *api.Survey, names []string) (ids []cluster.NodeID) {
	for _, name := range names {
		n, _ := s.Cluster.Named(name)
		ids = append(ids, n.ID)
	}
	return ids
}

func votersByZone(s *api.Survey, voters []string) map[string]int {
	counts := map[string]int{}
	for _, name := range voters {
		counts[s.Zones[name]]++
	}
	return counts
}

func without(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
}
