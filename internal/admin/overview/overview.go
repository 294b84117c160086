package overview

import (
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/node"
)

// Overview is a cluster at a glance.
type Overview struct {
	Nodes    []Node         `json:"nodes"`
	Groups   []Group        `json:"groups"`
	Healing  []api.Repair   `json:"healing,omitempty"`
	Holds    heal.Holds     `json:"holds,omitempty"`
	Catalog  *Group         `json:"catalog,omitempty"`
	HotSlots []node.HotSlot `json:"hot_slots,omitempty"`
	// Keys is for the caller to set, if it has the right to know them.
	Keys *node.NotableKeys `json:"keys,omitempty"`
	// Usage likewise.
	Usage *gateway.Usage `json:"usage,omitempty"`
}

// The states of a Node.
const (
	Ready       = "ready"
	NotReady    = "not ready"
	Unreachable = "unreachable"
	// CatchingUp is a node whose replicas are ready, and some of them behind.
	CatchingUp = "catching up"
	// Spare is a node that is ready to take the place of a dead one.
	Spare = "spare"
	// Retired is a node that does not answer and is in no group.
	Retired = "retired"
)

// Node is one node's row.
type Node struct {
	Name  string `json:"name"`
	Zone  string `json:"zone"`
	State string `json:"state"`
	// Reason says why the node is not ready or is unreachable.
	Reason   string `json:"reason,omitempty"`
	Replicas int    `json:"replicas"`
	Leads    int    `json:"leads"`
	// Lag is the most committed entries that any of its replicas lacks.
	Lag     uint64 `json:"lag"`
	Version string `json:"version,omitempty"`
	// Backlog is set while it is behind in any group, and Progress says the same in words.
	Backlog  api.Backlog `json:"backlog,omitzero"`
	Progress string      `json:"progress,omitempty"`
}

// Group is one group's row.
type Group struct {
	ID       int      `json:"id"`
	Leader   string   `json:"leader"`
	Term     uint64   `json:"term"`
	Commit   uint64   `json:"commit"`
	Voters   []string `json:"voters"`
	Learners []string `json:"learners,omitempty"`
	// Lag is the most committed entries that any follower lacks.
	Lag uint64 `json:"lag"`
	// Absent lists the voters that do not support the leader.
	Absent []string `json:"absent,omitempty"`
	// Blocked says why the leader can commit nothing, if that is so.
	Blocked string `json:"blocked,omitempty"`
	// Waiting is set for the catalog alone, since no node's row speaks for that.
	Waiting string `json:"waiting,omitempty"`
	// Jump says why the group holds to its steady time, if it does.
	Jump string `json:"jump,omitempty"`
	api.GroupLoad
}

// New sums up a survey.
func New(s *api.Survey) *Overview {
	o := &Overview{Healing: s.Repairs(), Holds: s.Holds(), HotSlots: s.HotSlots()}
	lag, loads := map[string]uint64{}, s.GroupLoads()
	for _, g := range s.All() {
		row := Group{ID: g.ID, Leader: g.Leader, Term: g.Term, Commit: g.Commit, Voters: g.Voters, Learners: g.Learners, Blocked: g.Blocked}
		row.Jump, row.GroupLoad = g.DescribeJump(), loads[g.ID]
		for _, follower := range g.Followers {
			row.Lag = max(row.Lag, follower.Lag)
			lag[follower.Node] = max(lag[follower.Node], follower.Lag)
			if !follower.Supporting && slices.Contains(g.Voters, follower.Node) {
				row.Absent = append(row.Absent, follower.Node)
			}
		}
		if g.ID == api.CatalogID {
			row.Waiting, o.Catalog = g.Waiting, &row
		} else {
			o.Groups = append(o.Groups, row)
		}
	}
	held, led := s.Load()
	backlogs := s.Backlogs()
	for _, n := range s.Cluster.Nodes {
		if n.Forgotten && held[n.Name] == 0 {
			continue
		}
		row := Node{Name: n.Name, Zone: n.Zone, Replicas: held[n.Name], Leads: led[n.Name], Lag: lag[n.Name]}
		row.State, row.Reason = stateOf(s, n.Name)
		if row.State == Ready && n.Spare && !n.Retired && row.Replicas == 0 && !o.Holds.Drained(n) {
			row.State = Spare
		}
		if backlog, behind := backlogs[n.Name]; behind {
			row.Backlog, row.Progress = backlog, backlog.String()
			if row.State == Ready {
				row.State = CatchingUp
			}
		}
		if status := s.Statuses[n.Name]; status != nil {
			row.Version = status.Version
		}
		o.Nodes = append(o.Nodes, row)
	}
	return o
}

func stateOf(s *api.Survey, name string) (state, reason string) {
	status := s.Statuses[name]
	switch {
	case s.Retired(name):
		return Retired, ""
	case status == nil:
		return Unreachable, s.Unreachable[name]
	}
	for _, g := range status.Groups {
		if !g.Ready {
			return NotReady, g.Waiting
		}
	}
	return Ready, ""
}
