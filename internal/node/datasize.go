package node

import "github.com/tarrow/holdfast/internal/cluster"

// DataBytes goes by the last measurement, unless the group has gained many keys since.
func (w *world) DataBytes(g cluster.GroupID) (size int, known bool) {
	n := (*Node)(w)
	measured := n.load.sizesOf(g)
	if measured == nil {
		return 0, false
	}
	return int(measured.Bytes), n.machine(g).keyCount.Load() <= measured.Keys+measured.Keys/8
}
