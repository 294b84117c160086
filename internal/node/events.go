package node

import (
	"slices"
	"sync"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

const maxEvents = 4096

// eventLog keeps the latest changes of leader.
type eventLog struct {
	mu     sync.Mutex
	events []core.LeaderEvent
}

func (w *world) Report(e core.LeaderEvent) {
	if e.Kind == core.HealingEvent {
		w.options.Logger.Warn("healing: "+e.Evidence, "group", e.Group, "state", e.Reason)
	} else if e.Group == int(cluster.CatalogID) { // no client feels that, so it is no part of the history of leaders
		w.options.Logger.Info("the catalog's lead changed", "event", e.Kind, "term", e.Term, "lead", e.Leader, "reason", e.Reason)
		return
	} else {
		w.options.Logger.Info("leader "+e.Kind, "group", e.Group, "term", e.Term,
			"leader", e.Leader, "previous", e.Previous, "reason", e.Reason, "evidence", e.Evidence)
		w.load.leadersChanged()
	}
	l := &w.events
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events = append(l.events[max(0, len(l.events)+1-maxEvents):], e)
}

// LeaderEvents returns the latest changes of leader that this node saw, oldest first.
// The caller must not change them.
func (n *Node) LeaderEvents() []core.LeaderEvent {
	n.events.mu.Lock()
	defer n.events.mu.Unlock()
	return slices.Clip(n.events.events) // later events are only appended
}
