package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// TestBackupsAreOneCutAmongFaults cuts the cluster without a break, while slots move and anything fails, clocks included.
func TestBackupsAreOneCutAmongFaults(t *testing.T) {
	var tried, judged atomic.Int64
	sweep(t, 600, 6, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		random := rand.New(rand.NewPCG(uint64(seed), 2))
		o.Groups, o.Nodes, o.Spares = pick(random, 2, 3), max(o.Nodes, o.Replicas+o.Spares), 0
		c, faults, clients := startSchedule(o, theme, trace)
		clients.SlotsMove = true
		b := startBackups(c)
		b.onPause = faults.strikeAtStep
		if moves := c.WatchMoves(); seed%2 == 0 {
			keepMoving(moves, &b.stopped)
		}
		c.ExpectRecovery(SettleWithin)
		for range 2 {
			faults.begin()
			c.Run(c.about(6 * time.Second))
			faults.end()
			c.Run(c.upTo(2 * time.Second))
		}
		c.ExpectRecovery(SettleWithin)
		if before := b.judged; !c.RunUntil(time.Minute, func() bool { return b.judged > before }) {
			c.Missf("no backup could be cut, long after the last fault")
		}
		b.stopped = true
		c.Run(AnswerWithin)
		clients.Audit()
		tried.Add(int64(b.tries))
		judged.Add(int64(b.judged))
		return c.Err()
	})
	summarize(t, "%d of %d tries gave a cut", judged.Load(), tried.Load())
}

// newPausedGroup has one group, whose leader has just paused its writes for some time, and a write that waits.
func newPausedGroup(t *testing.T, limit time.Duration) (c *Cluster, leader *Node, pause core.Pause, write *Call) {
	c = New(Options{})
	c.ExpectRecovery(SettleWithin)
	leader = c.Leader(0)
	leader.Ask("SET", "trip", "open")
	var err error
	leader.Do(func(h *core.Core) { pause, err = h.Replicas.PauseWrites(0, limit) })
	write = leader.Submit("SET", "trip", "taken")
	if read := leader.Ask("GET", "trip"); err != nil || !strings.Contains(read.Reply, "open") || write.Ended {
		t.Fatalf("the pause gave %v, a read %q, and a write %q", err, read.Reply, write.Reply)
	}
	return c, leader, pause, write
}

func markCut(n *Node, pause core.Pause) (err error) {
	n.Do(func(h *core.Core) { err = h.Replicas.MarkCut(0, pause, entry.Cut{Backup: 1, Try: 1}) })
	return err
}

func TestAPauseEndsAtItsMark(t *testing.T) {
	c, leader, pause, write := newPausedGroup(t, core.MaxPause)
	if err := markCut(leader, pause); err != nil || !c.RunUntil(20*time.Millisecond, write.Served) {
		t.Errorf("the mark gave %v, and the write %q", err, write.Reply)
	}
	if markCut(leader, pause) == nil {
		t.Error("one pause gave two marks")
	}
}

func TestAPauseEndsByItselfAndThenGivesNoMark(t *testing.T) {
	const nextTick = 35 * time.Millisecond // and the commit; an idle leader takes no turn sooner
	for asked, lasts := range map[time.Duration]time.Duration{40 * time.Millisecond: 40 * time.Millisecond, time.Hour: core.MaxPause} {
		c, leader, pause, write := newPausedGroup(t, asked)
		if !c.RunUntil(lasts+nextTick, write.Served) || markCut(leader, pause) == nil {
			t.Errorf("after a pause of %v the write has %q, or a mark was logged", asked, write.Reply)
		}
		leader.Do(func(h *core.Core) { _, _ = h.Replicas.PauseWrites(0, asked) })
		if markCut(leader, pause) == nil {
			t.Error("a later pause stood in for one that had ended")
		}
	}
}

func TestAGroupBelowTheSixthLevelIsNotCut(t *testing.T) {
	c := New(Options{Level: level.Fifth})
	c.ExpectRecovery(SettleWithin)
	c.Leader(0).Do(func(h *core.Core) {
		if _, err := h.Replicas.PauseWrites(0, time.Second); err == nil {
			t.Error("it paused")
		}
		h.Replicas.EndCuts(1)
	})
	c.Run(time.Second)
	for _, e := range c.records.of(0).applied {
		if payload := entry.Payload(e); len(payload) > 0 && entry.Type(payload[0]) == entry.MarkCut {
			t.Error("its log has an entry that the last release would stop at")
		}
	}
}

// backups is an operator who cuts the cluster as package backup does, over slow and uneven connections, and judges each cut.
type backups struct {
	*Cluster
	coins         []*coin
	onPause       func(cluster.GroupID)
	onCut         func(owners map[int]*kv.MemoryStore) // if set, it judges each cut too
	stopped       bool
	tries, judged int
}

// coin is a client that passes money round the groups' cities. One city pays it out, and once that is acknowledged the next
// takes it in. Each write records the number of its step, so that a late copy does no harm.
type coin struct {
	name         string
	acknowledged int // steps
}

func startBackups(c *Cluster) *backups {
	b := &backups{Cluster: c}
	for i := range 2 {
		b.coins = append(b.coins, &coin{name: fmt.Sprint("coin", i)})
		b.pass(b.coins[i])
	}
	b.try()
	return b
}

// ledger returns the key of a step. Odd steps pay out, and even ones take in.
func (b *backups) ledger(step int) string {
	return b.Tag(cluster.GroupID(step/2%b.Config.Groups)) + []string{"taken", "paid"}[step%2]
}

func (b *backups) pass(k *coin) {
	if b.stopped {
		return
	}
	step := k.acknowledged + 1
	call := pick(b.random, b.nodes...).Submit("ZADD", b.ledger(step), "GT", strconv.Itoa(step), k.name)
	ended := false
	end := func() {
		if wait := 20 * time.Millisecond; !ended {
			if ended = true; call.Served() {
				k.acknowledged, wait = step, 0
			}
			b.After(wait, func() { b.pass(k) })
		}
	}
	if call.Done = end; call.Ended {
		end()
	}
	b.After(500*time.Millisecond, end) // it tries another node
}

// askEach runs one round. Each leader is reached at a time of its own, and next runs once all have answered.
func (b *backups) askEach(leaders []*Node, ask func(cluster.GroupID, *core.Core) error, next func()) {
	waiting, failed := len(leaders), false
	for g, n := range leaders {
		b.After(b.upTo(pick(b.random, time.Millisecond, 20*time.Millisecond, 100*time.Millisecond)), func() {
			if !n.Do(func(h *core.Core) { failed = ask(cluster.GroupID(g), h) != nil || failed }) {
				failed = true
			}
			if waiting--; waiting == 0 && !failed {
				next()
			}
		})
	}
}

func (b *backups) try() {
	if b.stopped {
		return
	}
	b.After(b.about(500*time.Millisecond), b.try)
	leaders := make([]*Node, b.Config.Groups)
	for g := range leaders { // any that believes that it leads
		for _, n := range b.nodes {
			if n.Leads(cluster.GroupID(g)) != 0 && (leaders[g] == nil || b.chance(0.5)) {
				leaders[g] = n
			}
		}
	}
	if slices.Contains(leaders, nil) {
		return
	}
	b.tries++
	cut, pauses, limit := entry.Cut{Backup: 1, Try: uint64(b.tries)}, make([]core.Pause, len(leaders)), pick(b.random, 40*time.Millisecond, 160*time.Millisecond)
	var floors []int
	for _, k := range b.coins {
		floors = append(floors, k.acknowledged)
	}
	pause := func(g cluster.GroupID, h *core.Core) (err error) {
		if pauses[g], err = h.Replicas.PauseWrites(g, limit); b.chance(0.3) {
			b.onPause(g)
		}
		return err
	}
	mark := func(g cluster.GroupID, h *core.Core) error { return h.Replicas.MarkCut(g, pauses[g], cut) }
	b.askEach(leaders, pause, func() {
		b.askEach(leaders, mark, func() { b.After(time.Second, func() { b.judge(cut, floors) }) })
	})
}

// restore returns the data that serves each slot of the coins, or nil unless every group has its mark and each of those slots an owner.
func (b *backups) restore(cut entry.Cut) map[int]*kv.MemoryStore {
	owners := map[int]*kv.MemoryStore{}
	for g := range cluster.GroupID(b.Config.Groups) {
		held, marked := b.records.of(g).cuts[cut]
		if !marked {
			return nil
		}
		ownership, _ := kv.OwnershipOf(held.store) // a store in memory has no errors
		if ownership == nil {
			ownership = kv.FirstOwnership(g, b.Config.Groups)
		}
		for city := range cluster.GroupID(b.Config.Groups) {
			if slot := b.slotOfTag(city); ownership.Serves(slot) && owners[slot] != nil {
				b.Failf("two groups serve slot %d in the cut %v", slot, cut)
			} else if ownership.Serves(slot) {
				owners[slot] = held.store
			}
		}
	}
	if len(owners) < b.Config.Groups {
		return nil
	}
	return owners
}

func (b *backups) judge(cut entry.Cut, floors []int) {
	owners, round := b.restore(cut), 2*b.Config.Groups
	if owners == nil {
		return
	}
	if b.judged++; b.onCut != nil {
		b.onCut(owners)
	}
	for i, k := range b.coins {
		var last []int // the last step in each ledger
		total := 0
		for first := 1; first <= round; first++ {
			key := b.ledger(first)
			step := b.score(owners[cluster.Slot([]byte(key))], key, k.name)
			last = append(last, step)
			total += (step - first + round) / round * []int{1, -1}[first%2]
		}
		newest := slices.Max(last)
		switch {
		case total != 0 && total != -1:
			b.Failf("the cut %v has made %d of %s from nothing: its ledgers end at the steps %v", cut, total, k.name, last)
		case slices.Min(last) <= newest-round && newest >= round:
			b.Failf("the cut %v has step %d of %s without all that came before: its ledgers end at %v", cut, newest, k.name, last)
		case newest < floors[i]:
			b.Failf("the cut %v ends at step %d of %s, and %d were acknowledged before it began", cut, newest, k.name, floors[i])
		}
	}
}

func (b *backups) score(store *kv.MemoryStore, key, member string) int {
	executor, _ := apply.NewExecutor(0, store, b.Config.IDRetention) // a store in memory has no errors
	result, err := executor.Step(&apply.Work{Reads: []apply.Read{{Request: b.prepare([]string{"ZSCORE", key, member})}}, Time: b.Wall().UnixMilli()})
	if err != nil || len(result.Answers) != 1 {
		b.Failf("reading %s from a cut gave %+v, %v", key, result, err)
		return 0
	}
	step, _ := strconv.Atoi(strings.Trim(string(result.Answers[0].Reply), ",\r\n")) // zero for a null
	return step
}
