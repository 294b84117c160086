package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// A cold store forgets all the keys that it has in memory once they are so many.
	maxWarmKeys = 12
	// A fetch takes about usualFetch, and now and then long enough for the lead to pass.
	usualFetch, longFetch, longFetchChance = time.Millisecond, 200 * time.Millisecond, 0.01
	scansGiveUp                            = 0.25
)

// coldStore has only a few keys in memory. It is both the machine's store and the source of its prefetches.
type coldStore struct {
	kv.Store
	machine *machine
	warm    map[string]bool
	hurried bool
}

// openStore returns the machine's data as its Executor should see it.
func (m *machine) openStore() kv.Store {
	if !m.cluster.options.ColdKeys {
		return m.data.store
	}
	m.cold = &coldStore{Store: m.data.store, machine: m, warm: map[string]bool{}}
	return m.cold
}

// step does some steps of a cluster with ColdKeys as a node's loop would, so
// that they stop at different requests on different replicas.
func (m *machine) step(work *apply.Work) (apply.Result, error) {
	if m.tried = m.cluster.options.ColdKeys && !m.tried && m.cluster.chance(0.5); m.tried {
		return m.executor.TryStep(work)
	}
	return m.executor.Step(work)
}

// IsSlow differs between replicas, and over time.
func (s *coldStore) IsSlow() bool { return s.machine.diskReads/100%2 == 0 }

func (s *coldStore) Hurry(on bool) { s.hurried = on }

// Scan gives up as if among deleted keys, now and then or as often as the disk says.
func (s *coldStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if s.hurried && s.machine.cluster.chance(cmp.Or(s.machine.disk.ScansGiveUp, scansGiveUp)) {
		return kv.ErrManyDeleted
	}
	return s.Store.Scan(start, end, visit)
}

// scanOne is a lookahead's scan. It gives up after each key, as if a long run of deleted ones followed.
func (s *coldStore) scanOne(start, end []byte, _ int, visit func(key, value []byte) bool) (resume []byte, err error) {
	err = s.Store.Scan(start, end, func(key, value []byte) bool {
		if visit(key, value) {
			resume = append(slices.Clone(key), 0)
		}
		return false
	})
	return resume, err
}

func (s *coldStore) SlowReads() int { return s.machine.diskReads }

func (s *coldStore) Peek(key []byte) (value []byte, found, known bool) {
	if known = s.warm[string(key)]; known {
		value, found, _ = s.Store.Get(key)
	}
	return value, found, known
}

func (s *coldStore) Get(key []byte) ([]byte, bool, error) {
	if !s.warm[string(key)] {
		if s.machine.diskReads++; len(s.warm) == maxWarmKeys {
			clear(s.warm)
		}
		s.warm[string(key)] = true
	}
	return s.Store.Get(key)
}

func (s *coldStore) Prefetch(reads []kv.Read) (bytes int) {
	for _, read := range reads {
		value, _, _ := s.Get(read.Key)
		bytes += len(value)
	}
	return bytes
}

// Evict makes every key of a node cold, in a cluster with ColdKeys.
func (n *Node) Evict() {
	for _, m := range n.process.machines {
		if m.cold != nil {
			clear(m.cold.warm)
		}
	}
}

// Fetch implements core.World.
func (p *process) Fetch(g cluster.GroupID, lane int, read kv.Prefetch) {
	c, took := p.cluster, p.disk.Fetch
	if took == 0 {
		if took = c.about(usualFetch); c.chance(longFetchChance) {
			took = c.about(longFetch)
		}
	}
	c.After(took, func() {
		if p.alive() {
			if cold := p.machine(g).cold; read.Lookahead != nil {
				read.Lookahead.Run(cold.scanOne)
			} else {
				read.Run(cold)
			}
			p.post(func() { p.core.Replicas.Fetched(lane) })
		}
	})
}

// Fetching implements core.World. A fetch is one call to the disk.
func (p *process) Fetching(int) bool { return false }

// MayBeCold implements core.World.
func (p *process) MayBeCold(g cluster.GroupID, write *kv.Request) bool {
	if !p.cluster.options.ColdKeys {
		return false
	} else if write.IsMoveStep() {
		return p.cluster.options.DeletedKeys
	}
	cold := p.machine(g).cold
	return cold != nil && cold.IsSlow()
}
