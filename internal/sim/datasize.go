package sim

import "github.com/tarrow/holdfast/internal/cluster"

// DataBytes implements core.World.
func (p *process) DataBytes(g cluster.GroupID) (size int, known bool) {
	err := p.machine(g).saved().clone().store.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		size += len(key) + len(value)
		return true
	})
	return size, err == nil
}
