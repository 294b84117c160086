package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/catalog"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

// recordedLists lets the catalog's leader confirm every group's members to a node of a large cluster. If each
// node of a returning zone met every group's leader, the handshakes would stall those leaders. See journal/crowds.md.
type recordedLists struct {
	since, readAt time.Duration // by the node's time awake
	reads         int           // that are under way
}

// awaitsRecords asks the catalog about some groups, and reports whether their leaders should be left alone for now.
// A node that lost its disk does not go by the records, which may lack a voter that has only just been added.
func (r *readiness) awaitsRecords(groups []cluster.GroupID) bool {
	l, awake := &r.records, r.node.Awake()
	if !r.Directory.outages.isLarge() || !r.config.Fresh && (!r.keptReplicas || r.node.RolledBack()) {
		return false
	}
	l.since = cmp.Or(l.since, awake)
	if len(groups) > 0 && l.reads == 0 && awake >= l.readAt && r.registrar.hasRead {
		l.reads++
		r.Origin.SubmitTo(cluster.CatalogID, catalog.FindLists(), ownWaiter(func(reply []byte) {
			if recorded, err := catalog.ParseFoundLists(reply); err == nil {
				r.readRecords(groups, recorded)
			}
			r.endRead()
		}))
	}
	return awake-l.since < confirmationPatience*r.node.Timing.Patience
}

// readRecords reads the lists that are recorded. Any other group still has its founders.
func (r *readiness) readRecords(groups, recorded []cluster.GroupID) {
	for _, g := range groups {
		if !slices.Contains(recorded, g) {
			r.byOthers[g] = true
			continue
		}
		r.records.reads++
		r.Catalog.Do(func(reply resp.Reply, failure error) {
			if list, err := catalog.ListIn(reply); failure == nil && err == nil {
				r.Directory.learn(g, list)
				r.byOthers[g] = true
			}
			r.endRead()
		}, catalog.ReadList(g)...)
	}
}

func (r *readiness) endRead() {
	r.records.reads--
	r.records.readAt = r.node.Awake() + r.node.Timing.Timeout
}
