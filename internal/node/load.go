package node

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heat"
	"github.com/tarrow/holdfast/internal/kv"
)

// LoadStatus says what a node's replicas serve and hold, as of about a second ago. It names no key.
type LoadStatus struct {
	Groups   []GroupLoad `json:"groups"`
	HotSlots []HotSlot   `json:"hot_slots"`
}

// GroupLoad is what one replica serves. A group's load is the sum over its replicas.
type GroupLoad struct {
	ID int `json:"id"`
	heat.Served
	// Busy is the share of the last second for which its state machine was at work. At 1, the group can take no more.
	Busy float64 `json:"busy,omitempty"`
	// Size is set on the leader.
	Size *GroupSize `json:"size,omitempty"`
}

// GroupSize is what a group holds.
type GroupSize struct {
	Slots int `json:"slots"`
	heat.Size
	// Measured is false until the leader has read through the group once. Bytes is unknown until then.
	Measured bool `json:"measured"`
}

// HotSlot is one of the busiest slots, and the group that now owns it.
type HotSlot struct {
	heat.SlotLoad
	Group int `json:"group"`
}

// NotableKeys names the keys that stand out on one node, or in a cluster.
type NotableKeys struct {
	Hottest []heat.KeyLoad `json:"hottest"`
	Largest []heat.KeySize `json:"largest"`
	// Examples has a key of each of the hottest slots.
	Examples map[int]heat.Name `json:"examples"`
}

// SlotFigures is all that one node has measured of each slot, for a plan to be made from.
type SlotFigures struct {
	Loads []heat.SlotLoad `json:"loads"`
	// Sizes has an element for each group that the node leads and has measured.
	Sizes map[int][]heat.SlotSize `json:"sizes"`
}

// Totals sums up a node's replicas. The totals of all nodes add up to the cluster's.
type Totals struct {
	heat.Served
	// The rest is of the groups that the node leads.
	heat.Size
	Expiring int64
	MeanLife time.Duration // that those have left
}

// loadMeter is what a node knows of its load. Nobody waits for the loop to read it.
type loadMeter struct {
	tracker  heat.Tracker
	replicas atomic.Pointer[[]meteredReplica]
	status   atomic.Pointer[LoadStatus]
	totals   atomic.Pointer[Totals]
	sizes    sync.Map // a *measurement for each group that the node leads
	outdated chan struct{}
}

// meteredReplica is a replica of a group of keys, as the loop last saw it.
type meteredReplica struct {
	*machine
	leads bool
}

// ledReplicas returns those that lead their groups, in order.
func (l *loadMeter) ledReplicas() []meteredReplica {
	return slices.DeleteFunc(slices.Clone(*l.replicas.Load()), func(r meteredReplica) bool { return !r.leads })
}

// sizesOf returns nil unless the node leads the group, and has measured it.
func (l *loadMeter) sizesOf(g cluster.GroupID) *measurement {
	found, _ := l.sizes.Load(g)
	measured, _ := found.(*measurement)
	return measured
}

// counterOf returns what counts a group's requests. Those of the catalog are no client's.
func (l *loadMeter) counterOf(g cluster.GroupID) func(kv.Request) {
	if g == cluster.CatalogID {
		return func(kv.Request) {}
	}
	return l.tracker.Counter(g).Count
}

func (l *loadMeter) init() {
	l.outdated = make(chan struct{}, 1)
	l.replicas.Store(new([]meteredReplica))
	l.status.Store(&LoadStatus{})
	l.totals.Store(&Totals{})
}

// leadersChanged has the figures made anew, since the keys of a group are counted by its leader.
func (l *loadMeter) leadersChanged() {
	select {
	case l.outdated <- struct{}{}:
	default:
	}
}

// meterLoad brings the figures up to date once a second, and at each change of a leader.
func (n *Node) meterLoad() error {
	last, due := time.Now(), time.After(watchEvery)
	for {
		select {
		case <-n.stop:
			return nil
		case <-n.load.outdated:
		case <-due:
			now := time.Now()
			n.load.tracker.Tick(now.Sub(last))
			for _, r := range *n.load.replicas.Load() {
				r.busyShare = min(1, float64(r.busy.Swap(0))/float64(now.Sub(last)))
			}
			last, due = now, time.After(watchEvery)
		}
		_ = n.ask(n.listReplicas) // it fails only once the node has stopped
		n.publishLoad(time.Now())
	}
}

// rest reports false if the node stopped first.
func (n *Node) rest(d time.Duration) bool {
	select {
	case <-n.stop:
		return false
	case <-time.After(d):
		return true
	}
}

// listReplicas runs on the loop.
func (n *Node) listReplicas() error {
	replicas := make([]meteredReplica, 0, len(n.machines))
	for g, m := range n.machines {
		if g != cluster.CatalogID && m.fetcher.Load() != nil {
			replicas = append(replicas, meteredReplica{m, n.core.Replicas.Leads(g) != 0})
		}
	}
	slices.SortFunc(replicas, func(a, b meteredReplica) int { return cmp.Compare(a.group, b.group) })
	n.load.replicas.Store(&replicas)
	return nil
}

func (n *Node) publishLoad(now time.Time) {
	slots, owned := n.Topology().Slots, map[cluster.GroupID]int{}
	for _, r := range slots.Ranges() {
		owned[r.Group] += r.Last - r.First + 1
	}
	status, totals := &LoadStatus{}, &Totals{}
	for _, r := range *n.load.replicas.Load() {
		load := GroupLoad{ID: int(r.group), Served: n.load.tracker.Served(r.group), Busy: r.busyShare}
		if r.leads {
			load.Size = &GroupSize{Slots: owned[r.group], Size: heat.Size{Keys: r.keyCount.Load()}}
			if sizes := n.load.sizesOf(r.group); sizes != nil {
				load.Size.Bytes, load.Size.Measured = sizes.Bytes, true
				totals.addTTLs(min(sizes.Expiring, load.Size.Keys), time.UnixMilli(int64(sizes.MeanDeadline)).Sub(now))
			}
			totals.Keys, totals.Bytes = totals.Keys+load.Size.Keys, totals.Bytes+load.Size.Bytes
		} else {
			n.load.sizes.Delete(r.group)
		}
		totals.Load = totals.Plus(load.Load)
		totals.TotalReads, totals.TotalWrites = totals.TotalReads+load.TotalReads, totals.TotalWrites+load.TotalWrites
		if r.leads || load.TotalReads+load.TotalWrites > 0 {
			status.Groups = append(status.Groups, load)
		}
	}
	for _, hot := range n.load.tracker.HotSlots() {
		status.HotSlots = append(status.HotSlots, HotSlot{hot, int(slots.GroupOf(hot.Slot))})
	}
	n.load.status.Store(status)
	n.load.totals.Store(totals)
}

func (t *Totals) addTTLs(keys int64, mean time.Duration) {
	if t.Expiring += keys; keys > 0 {
		t.MeanLife += time.Duration(float64(max(mean, 0)-t.MeanLife) * float64(keys) / float64(t.Expiring))
	}
}

// Totals returns the node's, as of about a second ago. It never waits.
func (n *Node) Totals() Totals { return *n.load.totals.Load() }

// NotableKeys returns the hottest keys of the commands that this node serves, and the largest of the groups that it leads.
func (n *Node) NotableKeys() NotableKeys {
	keys := NotableKeys{Hottest: n.load.tracker.HotKeys(), Examples: map[int]heat.Name{}}
	for _, hot := range n.load.status.Load().HotSlots {
		keys.Examples[hot.Slot] = n.load.tracker.Example(hot.Slot)
	}
	for _, measured := range n.load.sizes.Range {
		for _, key := range measured.(*measurement).Largest {
			keys.Largest = heat.Rank(keys.Largest, key, heat.KeySize.Weight)
		}
	}
	return keys
}

// SlotFigures returns the node's, with the recent loads or the sustained ones.
func (n *Node) SlotFigures(recent bool) SlotFigures {
	figures := SlotFigures{Loads: n.load.tracker.SlotLoads(recent), Sizes: map[int][]heat.SlotSize{}}
	for g, measured := range n.load.sizes.Range {
		figures.Sizes[int(g.(cluster.GroupID))] = measured.(*measurement).Slots
	}
	return figures
}
