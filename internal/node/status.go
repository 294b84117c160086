package node

import (
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/host"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/storage"
)

// Status is the body of GET /status. It holds no keys, values or secrets.
type Status struct {
	Node     string             `json:"node"`
	Zone     string             `json:"zone"`
	Groups   []host.GroupStatus `json:"groups"`
	Peers    []host.PeerStatus  `json:"peers"`
	Links    []link.Status      `json:"links"`
	Disk     DiskStatus         `json:"disk"`
	Counters host.Counters      `json:"counters"`
}

// DiskStatus describes a node's disk.
type DiskStatus struct {
	Full bool `json:"full"`
	// Stall is how long the disk has had work and finished none.
	Stall time.Duration `json:"stall_ns"`
	// Doubt says why the disk was distrusted when the node started.
	Doubt string `json:"doubt,omitempty"`
	storage.Stats
}

// Status describes the node. Once it has stopped, it has no groups.
func (n *Node) Status() Status {
	s := Status{
		Node: n.self.Name, Zone: n.self.Zone,
		Disk: DiskStatus{Full: n.store.Full(), Doubt: n.doubt, Stats: n.store.Stats()},
	}
	_ = n.ask(func() error {
		s.Groups, s.Peers, s.Links = n.host.Groups(), n.host.Peers(), n.host.Links()
		s.Counters, s.Disk.Stall = n.host.Counters(), n.host.DiskStall()
		return nil
	})
	return s
}

const maxEvents = 4096

// eventLog keeps the latest changes of leader.
type eventLog struct {
	mu       sync.Mutex
	events   []host.LeaderEvent
	unlogged int
	logging  bool
}

func (w *world) Report(event host.LeaderEvent) {
	l := &w.events
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events = append(l.events[max(0, len(l.events)+1-maxEvents):], event)
	l.unlogged = min(l.unlogged+1, len(l.events))
	if !l.logging {
		l.logging = true
		w.goroutines.Go((*Node)(w).logEvents) // the log may be on the very disk that has stalled
	}
}

func (n *Node) logEvents() {
	for l := &n.events; ; {
		l.mu.Lock()
		events := l.events[len(l.events)-l.unlogged:]
		l.unlogged, l.logging = 0, len(events) > 0
		l.mu.Unlock()
		if len(events) == 0 {
			return
		}
		for _, e := range events {
			n.options.Logger.Info("leader "+e.Kind, "group", e.Group, "term", e.Term,
				"leader", e.Leader, "previous", e.Previous, "reason", e.Reason, "evidence", e.Evidence)
		}
	}
}

// LeaderEvents returns the latest changes of leader that this node saw, oldest first.
func (n *Node) LeaderEvents() []host.LeaderEvent {
	n.events.mu.Lock()
	defer n.events.mu.Unlock()
	return slices.Clone(n.events.events)
}
