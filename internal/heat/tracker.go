package heat

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Rates are exponential averages, with these time constants.
const (
	// Recent is for people, who want to see a change soon.
	Recent = 5 * time.Second
	// Sustained is for plans, which must not follow a passing burst.
	Sustained = 5 * time.Minute
)

const (
	// Listed is the length of each list of the hottest or the largest.
	Listed = 16
	// keysKept is how many keys are remembered from one Tick to the next.
	keysKept = 256
	// negligible is the faded count at which a slot or key is forgotten.
	negligible = 0.05
)

// Load is commands a second.
type Load struct {
	Reads  float64 `json:"reads_per_second"`
	Writes float64 `json:"writes_per_second"`
}

// Total is reads and writes together.
func (l Load) Total() float64 { return l.Reads + l.Writes }

// Plus returns the sum of two loads.
func (l Load) Plus(other Load) Load { return Load{l.Reads + other.Reads, l.Writes + other.Writes} }

func (l Load) times(factor float64) Load { return Load{l.Reads * factor, l.Writes * factor} }

// Served is what one replica has served: lately, and since the process started.
type Served struct {
	Load
	TotalReads  uint64 `json:"reads"`
	TotalWrites uint64 `json:"writes"`
}

// SlotLoad is the load on one slot.
type SlotLoad struct {
	Slot int `json:"slot"`
	Load
}

// KeyLoad is the load of the commands that name one key.
type KeyLoad struct {
	Key  Name `json:"key"`
	Slot int  `json:"slot"`
	Load
}

// Tracker turns the counts of a node's replicas into rates. Its zero value is ready, and safe for concurrent use.
//
// Its loads are counts that fade with time. It lets the time that has passed fade in the same way,
// and divides by that, so a rate is right from the first second.
type Tracker struct {
	sampler sampler
	// counters has a *Counter for each group. It is apart from mu, which a node's loop must not wait for.
	counters sync.Map

	mu                              sync.Mutex
	recentSeconds, sustainedSeconds float64
	groups                          map[cluster.GroupID]Served
	slots                           map[uint16]*slotCounts
	keys                            map[slotKey]Load
}

type slotCounts struct {
	recent, sustained Load
	example           string // the key that was last seen
}

type slotKey struct {
	slot uint16
	key  string
}

// Counter returns a group's counter.
func (t *Tracker) Counter(group cluster.GroupID) *Counter {
	counter, _ := t.counters.LoadOrStore(group, &Counter{sampler: &t.sampler})
	return counter.(*Counter)
}

// Tick takes in what has been counted in the time since the last call, which should be about a second.
func (t *Tracker) Tick(elapsed time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.groups == nil {
		t.groups, t.slots, t.keys = map[cluster.GroupID]Served{}, map[uint16]*slotCounts{}, map[slotKey]Load{}
	}
	seconds := max(elapsed, time.Millisecond).Seconds()
	recent, sustained := math.Exp(-seconds/Recent.Seconds()), math.Exp(-seconds/Sustained.Seconds())
	t.recentSeconds, t.sustainedSeconds = t.recentSeconds*recent+seconds, t.sustainedSeconds*sustained+seconds

	commands := t.tickGroups(recent)
	samples := t.sampler.drain(commands / seconds)
	t.tickSlots(samples, recent, sustained)
	t.tickKeys(samples, recent)
}

func (t *Tracker) tickGroups(fade float64) (commands float64) {
	for key, value := range t.counters.Range {
		id, counter := key.(cluster.GroupID), value.(*Counter)
		before, now := t.groups[id], Served{TotalReads: counter.reads.Load(), TotalWrites: counter.writes.Load()}
		added := Load{float64(now.TotalReads - before.TotalReads), float64(now.TotalWrites - before.TotalWrites)}
		if now.Load = before.times(fade).Plus(added); now.Total() < negligible {
			now.Load = Load{}
		}
		t.groups[id], commands = now, commands+added.Total()
	}
	return commands
}

func (t *Tracker) tickSlots(samples []sample, recent, sustained float64) {
	for slot, counts := range t.slots {
		if counts.recent, counts.sustained = counts.recent.times(recent), counts.sustained.times(sustained); counts.sustained.Total() < negligible {
			delete(t.slots, slot)
		}
	}
	for _, s := range samples {
		counts := t.slots[s.slot]
		if counts == nil {
			counts = &slotCounts{}
			t.slots[s.slot] = counts
		}
		if counts.recent, counts.sustained = counts.recent.Plus(s.Load), counts.sustained.Plus(s.Load); len(s.keys) > 0 {
			counts.example = s.keys[0]
		}
	}
}

func (t *Tracker) tickKeys(samples []sample, fade float64) {
	for key, count := range t.keys {
		t.keys[key] = count.times(fade)
	}
	for _, s := range samples {
		for _, name := range s.keys {
			key := slotKey{s.slot, name}
			t.keys[key] = t.keys[key].Plus(s.Load)
		}
	}
	totals := make([]float64, 0, len(t.keys))
	for _, count := range t.keys {
		totals = append(totals, count.Total())
	}
	slices.Sort(totals)
	surplus, least := len(totals)-keysKept, negligible
	if surplus > 0 {
		least = max(least, totals[surplus])
	}
	maps.DeleteFunc(t.keys, func(_ slotKey, count Load) bool { return count.Total() < least })
	maps.DeleteFunc(t.keys, func(_ slotKey, count Load) bool { return count.Total() == least && len(t.keys) > keysKept })
}

// Served returns what a group's replica had served at the last Tick.
func (t *Tracker) Served(group cluster.GroupID) Served {
	t.mu.Lock()
	defer t.mu.Unlock()
	served, known := t.groups[group]
	if known {
		served.Load = served.times(1 / t.recentSeconds)
	}
	return served
}

// HotSlots returns the slots with the highest recent load.
func (t *Tracker) HotSlots() (hottest []SlotLoad) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for slot, counts := range t.slots {
		if counts.recent.Total() >= negligible {
			hottest = Rank(hottest, SlotLoad{int(slot), counts.recent.times(1 / t.recentSeconds)}, SlotLoad.Total)
		}
	}
	return hottest
}

// HotKeys returns the keys with the highest recent load.
func (t *Tracker) HotKeys() (hottest []KeyLoad) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, count := range t.keys {
		hottest = Rank(hottest, KeyLoad{NameOf(key.key), int(key.slot), count.times(1 / t.recentSeconds)}, KeyLoad.Total)
	}
	return hottest
}

// Example returns a key of a slot that has been used lately, which shows the slot's hash tag.
func (t *Tracker) Example(slot int) Name {
	t.mu.Lock()
	defer t.mu.Unlock()
	if counts := t.slots[uint16(slot)]; counts != nil {
		return NameOf(counts.example)
	}
	return ""
}

// SlotLoads returns the recent or else the sustained load of each slot that has any, in order.
func (t *Tracker) SlotLoads(recent bool) (loads []SlotLoad) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for slot, counts := range t.slots {
		load := counts.sustained.times(1 / t.sustainedSeconds)
		if recent {
			load = counts.recent.times(1 / t.recentSeconds)
		}
		loads = append(loads, SlotLoad{int(slot), load})
	}
	slices.SortFunc(loads, func(a, b SlotLoad) int { return cmp.Compare(a.Slot, b.Slot) })
	return loads
}

// Rank adds an item to a list of the Listed heaviest, which is in order from the heaviest.
func Rank[T any](list []T, item T, weight func(T) float64) []T {
	at := len(list)
	for at > 0 && weight(list[at-1]) < weight(item) {
		at--
	}
	if at == Listed {
		return list
	}
	return slices.Insert(list[:min(len(list), Listed-1)], at, item)
}
