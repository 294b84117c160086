package rig

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/clock"
	"github.com/tarrow/holdfast/bench/referee/internal/report"
	"github.com/tarrow/holdfast/bench/referee/internal/system"
	"github.com/tarrow/holdfast/bench/referee/internal/workload"
)

const pollEvery = 100 * time.Millisecond

// monitor follows leadership by polling every node's status.
type monitor struct {
	servers []*server
	index   map[string]int // of nodes, by name

	mu     sync.Mutex
	clock  clock.Clock
	latest [][]system.GroupStatus // by node; nil if it did not answer
	groups []groupLog
}

type groupLog struct {
	leader             int
	claim              system.GroupStatus // of the leader with the highest term
	firstTerm, maxTerm uint64
	story              []string // the first leader, then one entry for each change
}

// startMonitor polls until stop is called.
func startMonitor(ctx context.Context, servers []*server, groups int) (m *monitor, stop func()) {
	m = &monitor{
		servers: servers, index: map[string]int{}, clock: clock.Start(),
		latest: make([][]system.GroupStatus, len(servers)), groups: make([]groupLog, groups),
	}
	for i, s := range servers {
		m.index[s.Name] = i
	}
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	for _, s := range servers {
		wg.Go(func() {
			for clock.Sleep(ctx, pollEvery) {
				pollCtx, cancel := context.WithTimeout(ctx, time.Second)
				status, err := s.sys.Status(pollCtx, s.Node)
				cancel()
				if err != nil {
					status = nil
				} else if status == nil {
					status = []system.GroupStatus{} // it answered, and is in no group
				}
				m.observe(s.Index, status)
			}
		})
	}
	return m, func() { cancel(); wg.Wait() }
}

// observe counts each new term that has a leader as a change, even if the same
// node won it again: it was still deposed.
func (m *monitor) observe(node int, status []system.GroupStatus) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.latest[node] = slices.DeleteFunc(status, func(st system.GroupStatus) bool { return st.ID < 0 || st.ID >= len(m.groups) })
	for _, st := range m.latest[node] {
		g := &m.groups[st.ID]
		g.maxTerm = max(g.maxTerm, st.Term)
		if st.Role != "leader" || st.Term < g.claim.Term {
			continue
		}
		if st.Term > g.claim.Term || node != g.leader {
			g.story = append(g.story, fmt.Sprintf("%s at %.1fs", m.servers[node].Name, m.clock.Now().Seconds()))
		}
		g.leader, g.claim = node, st
	}
}

// commits is what each group's leader has committed.
func (m *monitor) commits() []uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	var out []uint64
	for _, g := range m.groups {
		out = append(out, g.claim.Commit)
	}
	return out
}

// laggards are the nodes that do not answer, or are not full members of their
// groups under the current leader with at least the given entries applied.
func (m *monitor) laggards(applied []uint64) []*server {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(m.servers), func(s *server) bool {
		good := map[int]bool{}
		for _, st := range m.latest[s.Index] {
			good[st.ID] = m.caughtUp(st, applied)
		}
		for id, g := range m.groups {
			if g.story == nil || slices.Contains(g.claim.Voters, s.Name) && !good[id] {
				return false
			}
		}
		return m.latest[s.Index] != nil
	})
}

// caughtUp needs m.mu.
func (m *monitor) caughtUp(st system.GroupStatus, applied []uint64) bool {
	return (st.Role == "leader" || st.Role == "follower") &&
		st.Leader == m.servers[m.groups[st.ID].leader].Name && st.Applied >= applied[st.ID]
}

// awaitCalm waits until every group has kept one agreed leader for a while.
func (m *monitor) awaitCalm(ctx context.Context) error {
	const calm, patience = 1500 * time.Millisecond, time.Minute
	begin, since, changes := time.Now(), time.Now(), 0
	for clock.Sleep(ctx, pollEvery) {
		for _, s := range m.servers {
			if crashes := s.crashLog(); crashes != nil {
				return fmt.Errorf("a server exited at birth: %s", crashes[0])
			}
		}
		if now := m.leaders().Changes; now != changes || len(m.laggards(make([]uint64, len(m.groups)))) > 0 {
			since, changes = time.Now(), now
		}
		if time.Since(since) > calm {
			return nil
		}
		if time.Since(begin) > patience {
			return fmt.Errorf("the cluster did not settle in %s", patience)
		}
	}
	return ctx.Err()
}

// awaitRecovery waits for the nodes to catch up, and names those that do not.
func (m *monitor) awaitRecovery(ctx context.Context, patience time.Duration) (unrecovered []string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	target := m.commits()
	for clock.Sleep(ctx, 2*pollEvery) && slices.ContainsFunc(m.laggards(target), (*server).running) {
	}
	for _, s := range m.laggards(target) {
		unrecovered = append(unrecovered, m.describe(s, target))
	}
	return unrecovered
}

func (m *monitor) describe(s *server, target []uint64) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, st := range m.latest[s.Index] {
		if !m.caughtUp(st, target) {
			return fmt.Sprintf("%s: %s in group %d under leader %q, applied %d of %d", s.Name, st.Role, st.ID, st.Leader, st.Applied, target[st.ID])
		}
	}
	return s.Name + ": no status"
}

// begin forgets what happened before the load.
func (m *monitor) begin(clk clock.Clock) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.clock = clk
	for i := range m.groups {
		g := &m.groups[i]
		g.firstTerm, g.story = g.maxTerm, []string{m.servers[g.leader].Name}
	}
}

// view has the last known leader of group 0, if it has none just now.
func (m *monitor) view() workload.View {
	m.mu.Lock()
	defer m.mu.Unlock()
	v := workload.View{Nodes: len(m.servers), Leader: m.groups[0].leader}
	for _, name := range m.groups[0].claim.Voters {
		v.Voters = append(v.Voters, m.index[name])
	}
	return v
}

func (m *monitor) leaders() (l report.Leaders) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, g := range m.groups {
		moved := report.Group{ID: id, Changes: max(0, len(g.story)-1), TermGrowth: int(g.maxTerm - g.firstTerm), Leaders: g.story}
		l.Changes += moved.Changes
		l.MaxChanges = max(l.MaxChanges, moved.Changes)
		l.MaxTermGrowth = max(l.MaxTermGrowth, moved.TermGrowth)
		if moved.Changes+moved.TermGrowth > 0 {
			l.Groups = append(l.Groups, moved)
		}
	}
	return l
}
