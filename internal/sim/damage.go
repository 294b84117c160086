package sim

import (
	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// DamageData makes a running node find one group's data damaged, once it has done
// the jobs in hand. The log and the vote state are not touched.
func (n *Node) DamageData(g cluster.GroupID) {
	p := n.process
	if p == nil {
		return
	}
	m := p.machine(g)
	m.damageDue = true
	m.queue(func() {
		if m.damageDue = false; m.data.applied.Index == 0 {
			return
		}
		p.tracef("g%d finds its data damaged", g)
		m.sample()
		m.lossUntold = m.lossUntold || !m.data.lost
		m.data.store, m.data.lost, m.executor = kv.NewMemoryStore(), true, nil
		onDisk := &p.image.groups.of(g).data
		onDisk.store, onDisk.lost = nil, true
		p.post(func() {
			m.lossUntold = false
			p.core.Replicas.LostData(g)
		})
	})
}

func (m *machine) stepOrSkip(work *apply.Work) (outcome apply.Result, err error) {
	if m.data.lost {
		return work.Skip(), nil
	}
	if m.executor == nil {
		if m.executor, err = apply.NewExecutor(m.ID, m.openStore(), m.cluster.Config.IDRetention); err != nil {
			return outcome, err
		}
	}
	return m.step(work)
}
