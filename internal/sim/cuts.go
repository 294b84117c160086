package sim

import "github.com/tarrow/holdfast/internal/entry"

// holdCut follows an entry that marks a backup's cut. Any replica may be asked for that data, so all must hold the same.
func (m *machine) holdCut(cut entry.Cut) {
	if cut.Try == 0 || m.data.diverged {
		return
	}
	r, own := m.cluster.records.of(m.group), m.saved().clone()
	if first, held := r.cuts[cut]; !held {
		r.cuts[cut] = own
	} else if key, differs := firstDifference(first.store, own.store); differs || first.applied != own.applied {
		m.cluster.Failf("group %d: %s holds the cut %v at %v, and another replica at %v; they differ at %q", m.group, m.Name, cut, own.applied, first.applied, key)
	}
}
