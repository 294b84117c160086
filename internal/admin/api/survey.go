package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// maxAsked bounds the nodes asked at once. It is high so that a whole silent
// zone costs one time limit and not many.
const maxAsked = 512

// Survey is what the nodes of a cluster said at about one moment.
type Survey struct {
	Cluster *cluster.Config
	// Zones holds each node's zone, by name.
	Zones map[string]string
	// Every node that is not forgotten is, by name, either in Statuses or in Unreachable with the reason.
	Statuses    map[string]*Status
	Unreachable map[string]string
	// Groups are those that exist, in the order of their IDs, which may have gaps. Use Group to find one.
	Groups []Group
	// Catalog is nil unless one of its replicas answered.
	Catalog *Group
}

// Group is a group as its replicas report it.
type Group struct {
	// GroupStatus is the leader's report if Led, and otherwise that of the
	// replica with the newest list of members. It holds only the ID if no
	// replica answered.
	core.GroupStatus
	// Led means that the leader itself answered.
	Led bool
	// Replicas holds each answering node's own report, by name.
	Replicas map[string]core.GroupStatus
}

// Has reports whether a node is a voter or a learner of the group.
func (g Group) Has(name string) bool {
	return slices.Contains(g.Voters, name) || slices.Contains(g.Learners, name)
}

// HasBareMajority reports whether a leader's report shows that it has lost
// every voter that it can spare. One that is behind is of no use until it has caught up.
func HasBareMajority(report core.GroupStatus) bool {
	supporters := 1
	for _, follower := range report.Followers {
		if follower.Supporting && !follower.Recovering && !IsBehind(follower) && slices.Contains(report.Voters, follower.Node) {
			supporters++
		}
	}
	voters := len(report.Voters)
	return report.Role == "leader" && supporters < voters && supporters <= voters/2+1
}

// Survey asks every node for its status.
func (c *Client) Survey(ctx context.Context, config *cluster.Config) *Survey {
	statuses, unreachable := askAll(config.Nodes, func(n cluster.Node) (*Status, error) { return c.Status(ctx, n) })
	return NewSurvey(config, statuses, unreachable)
}

// SurveyRepeatedly begins a survey, and then others at the given interval. A node that leaves the first
// unanswered is not waited for in the others, so dead machines cost one time limit in all.
func (c *Client) SurveyRepeatedly(ctx context.Context, config *cluster.Config, times int, interval time.Duration) []*Survey {
	asking, giveUp := map[string]context.Context{}, map[string]context.CancelCauseFunc{}
	for _, n := range config.Nodes {
		asking[n.Name], giveUp[n.Name] = context.WithCancelCause(ctx)
		defer giveUp[n.Name](nil)
	}
	surveys := make([]*Survey, times)
	var surveying sync.WaitGroup
	for i := range surveys {
		surveying.Go(func() {
			time.Sleep(time.Duration(i) * interval)
			statuses, unreachable := askAll(config.Nodes, func(n cluster.Node) (*Status, error) {
				status, err := c.Status(asking[n.Name], n)
				if i == 0 && errors.Is(err, errNoAnswer) {
					giveUp[n.Name](err)
				}
				return status, err
			})
			surveys[i] = NewSurvey(config, statuses, unreachable)
		})
	}
	surveying.Wait()
	return surveys
}

// NewSurvey works out the state of each group from the nodes' statuses.
func NewSurvey(config *cluster.Config, statuses map[string]*Status, unreachable map[string]string) *Survey {
	s := &Survey{
		Cluster: config, Zones: map[string]string{},
		Statuses: statuses, Unreachable: unreachable,
	}
	for _, n := range config.Nodes {
		s.Zones[n.Name] = n.Zone
	}
	for _, id := range config.GroupIDs() {
		s.Groups = append(s.Groups, Group{GroupStatus: core.GroupStatus{ID: id}, Replicas: map[string]core.GroupStatus{}})
	}
	for _, status := range s.Answers() {
		s.hearCatalog(status)
		for _, report := range status.Groups {
			if at, found := s.findGroup(report.ID); found {
				s.Groups[at].hear(status.Node, report)
			}
		}
	}
	return s
}

func (g *Group) hear(name string, report core.GroupStatus) {
	g.Replicas[name] = report
	leads := report.Role == "leader"
	// Of two that claim the lead, the one with the lower term has yet to learn
	// that it lost.
	betterLeader := leads && (!g.Led || report.Term > g.Term)
	newer := cmp.Or(cmp.Compare(report.MembersIndex, g.MembersIndex), cmp.Compare(report.Leader, g.Leader)) > 0
	if betterLeader || !g.Led && newer {
		g.GroupStatus, g.Led = report, leads
	}
}

// Answers returns the statuses in the order of the cluster file.
func (s *Survey) Answers() []*Status {
	var answers []*Status
	for _, n := range s.Cluster.Nodes {
		if status := s.Statuses[n.Name]; status != nil {
			answers = append(answers, status)
		}
	}
	return answers
}

// Retired reports whether a node is nobody's concern: it is vacant, and the cluster file says that it is gone for good.
// Any other silent node may be a spare, which will return with its old program and its old key.
func (s *Survey) Retired(name string) bool {
	n, _ := s.Cluster.Named(name)
	return n.Retired && s.Vacant(name)
}

// Vacant reports whether a node does not answer and is known to be in no group.
func (s *Survey) Vacant(name string) bool {
	mayHold := func(g Group) bool { return len(g.Replicas) == 0 || g.Has(name) }
	return s.Statuses[name] == nil && !slices.ContainsFunc(s.Groups, mayHold) && (s.Catalog == nil || !s.Catalog.Has(name))
}

// Load counts, by node name, the replicas that each node holds and the groups
// that it leads. It goes by the groups' lists of members, so it covers nodes
// that did not answer.
func (s *Survey) Load() (held, led map[string]int) {
	held, led = map[string]int{}, map[string]int{}
	for _, g := range s.Groups {
		for _, name := range slices.Concat(g.Voters, g.Learners) {
			held[name]++
		}
		if g.Leader != "" {
			led[g.Leader]++
		}
	}
	return held, led
}

// Event is a leader event, with the node that recorded it.
type Event struct {
	core.LeaderEvent
	Witness string `json:"witness"`
}

// History gathers the leader events of the last age from the given nodes,
// oldest first. It also returns, by name, why any node did not answer.
func (c *Client) History(ctx context.Context, nodes []cluster.Node, age time.Duration) ([]Event, map[string]string) {
	histories, unreachable := askAll(nodes, func(n cluster.Node) ([]core.LeaderEvent, error) { return c.NodeHistory(ctx, n, age) })
	events := []Event{}
	for _, n := range nodes {
		for _, event := range histories[n.Name] {
			events = append(events, Event{event, n.Name})
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	return events, unreachable
}

func askAll[T any](nodes []cluster.Node, ask func(cluster.Node) (T, error)) (answers map[string]T, failures map[string]string) {
	answers, failures = map[string]T{}, map[string]string{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(maxAsked)
	for _, n := range nodes {
		if n.Forgotten {
			continue
		}
		asking.Go(func() error {
			answer, err := ask(n)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures[n.Name] = err.Error()
			} else {
				answers[n.Name] = answer
			}
			return nil
		})
	}
	_ = asking.Wait() // failures are in the map
	return answers, failures
}
