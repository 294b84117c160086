package node

import (
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/host"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

// commitWithin is how long a machine gathers changes, to commit them together.
// No client waits for that. Until then the log keeps the entries, and a restart
// would apply them again.
const commitWithin = 500 * time.Millisecond

// machine is the goroutine that owns one group's data. It does its jobs in
// order, so a read or a snapshot sees every entry that was queued before it.
// The host bounds the jobs, by shedding requests and declining appends.
type machine struct {
	node      *Node
	group     cluster.GroupID
	retention time.Duration
	jobs      *queue[job]

	data     *storage.Group
	executor *host.Executor // nil until the data is next needed
	// uncommitted is the last entry applied, or zero if it has been committed.
	uncommitted replica.Position
	members     cluster.Members // as of that entry
	commitTimer *time.Timer
}

// job is work, or else a task, which finds all earlier work committed.
type job struct {
	work host.Work
	task func() error
}

// machine returns a group's machine, and starts it if need be. It runs on the loop.
func (n *Node) machine(g cluster.GroupID) *machine {
	m := n.machines[g]
	if m == nil {
		m = &machine{node: n, group: g, retention: n.config.IDRetention, jobs: newQueue[job]()}
		// An empty task will do, since each is preceded by a commit.
		m.commitTimer = time.AfterFunc(commitWithin, func() { m.jobs.put(job{task: func() error { return nil }}) })
		n.machines[g] = m
		n.spawn(func() error {
			m.data = n.store.Group(g)
			return m.jobs.drain(n.stop, m.run)
		})
	}
	return m
}

func (m *machine) run(jobs []job) error {
	for i := range jobs {
		var err error
		if j := &jobs[i]; j.task == nil {
			err = m.execute(&j.work)
		} else if err = m.commit(); err == nil {
			err = j.task()
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", m.group, err)
		}
	}
	return nil
}

func (m *machine) execute(work *host.Work) (err error) {
	if m.executor == nil {
		if m.executor, err = host.NewExecutor(m.node.self.ID, m.data, m.retention); err != nil {
			return err
		}
	}
	result, err := m.executor.Run(work)
	if err != nil {
		return err
	}
	m.node.inbox.add(func(next *inputs) { next.outcomes = append(next.outcomes, outcome{m.group, result}) })
	applied, changed := work.Applied()
	if !changed {
		return nil
	}
	first := m.uncommitted.Index == 0
	m.uncommitted, m.members = applied, work.Members
	if m.data.CommitDue() {
		return m.commit()
	}
	if first {
		m.commitTimer.Reset(commitWithin)
	}
	return nil
}

func (m *machine) commit() error {
	applied := m.uncommitted
	if applied.Index == 0 {
		return nil
	}
	m.uncommitted = replica.Position{}
	return m.data.Commit(applied, m.members)
}

// replace queues a change of the whole of the data, and then runs done on the loop.
func (m *machine) replace(change func(*storage.Group) error, done func()) {
	m.jobs.put(job{task: func() error {
		m.executor = nil
		err := change(m.data)
		if err == nil {
			m.node.post(done)
		}
		return err
	}})
}

// snapshot queues the taking of a snapshot, which use must see closed.
func (m *machine) snapshot(use func(*storage.Snapshot)) {
	m.jobs.put(job{task: func() error {
		snapshot, err := m.data.Snapshot()
		if err == nil {
			use(snapshot)
		}
		return err
	}})
}

// parcel queues the making of a parcel, which use must see closed.
func (m *machine) parcel(use func(*storage.Parcel)) {
	m.jobs.put(job{task: func() error {
		parcel, err := m.data.Parcel()
		if err == nil {
			use(parcel)
		}
		return err
	}})
}
