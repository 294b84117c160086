package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// loneGroup is a group's state machine, with no log.
type loneGroup struct {
	t       *testing.T
	store   *kv.MemoryStore
	machine *kv.Machine
	origin  cluster.NodeID
	tickets uint64
}

func newLoneGroup(t *testing.T, at level.Level, origin cluster.NodeID) *loneGroup {
	g := &loneGroup{t: t, store: kv.NewStoreAt(at), origin: origin}
	var err error
	g.machine, err = kv.Open(g.store, time.Minute)
	check(t, err)
	g.machine.SetCount(kv.Count{Term: 2, Margin: 1})
	check(t, g.machine.Advance(copyClock, 0))
	return g
}

func (g *loneGroup) newID() kv.ID {
	g.tickets++
	return kv.InternalID(copyClock, uint16(g.origin), g.tickets)
}

func (g *loneGroup) apply(request kv.Request) kv.Result {
	request.ID = g.newID()
	result, err := g.machine.Apply(&request)
	check(g.t, err)
	result.Reply = bytes.Clone(result.Reply)
	return result
}

// borrow takes a command as far as its Run, which it returns.
func (g *loneGroup) borrow(lender *loneGroup, command string) kv.Request {
	args := bytes.Fields([]byte(command))
	_, refusal := kv.Prepare(args)
	request, _ := kv.Lookup(args[0]).PrepareAcross(args, refusal)
	deal, borrowed := kv.NewDeal(request), kv.Borrowed{}
	if deal.ID = g.newID(); !borrowed.Add(lender.apply(deal.Lend(0)).Reply) {
		g.t.Fatalf("%s could borrow nothing", command)
	}
	return deal.Run(borrowed)
}

func (g *loneGroup) saveAs(dir string, group int) *part {
	g.machine.Save()
	p, at := &part{group: group, slots: slotsAtBirth(2)[group]}, wal.Progress{Applied: replica.Position{Term: 2, Index: 9}, Members: cluster.Members{Voters: []cluster.NodeID{1}}}
	var err error
	p.contents, err = saveWritten(p.path(dir), func(w io.Writer) error { return storage.WriteSnapshot(w, cluster.GroupID(group), at, g.store) })
	check(g.t, err)
	return p
}

// H1252. Of two groups, 0 has the tag b and is lost, and 1 has the tag a. Group 2 takes the lost one's slots.
func TestALostGroupGetsTheWritesThatItsBackupHoldsOnlyAsOutcomes(t *testing.T) {
	for _, at := range []level.Level{level.Sixth, level.Newest} {
		lender, home, target, dir := newLoneGroup(t, at, 1), newLoneGroup(t, at, 2), newLoneGroup(t, at, 3), t.TempDir()
		lender.apply(*requestOf("MSET {b}set old {b}deleted old {b}undecided old {b}other old"))
		lender.apply(*requestOf("RPUSH {b}list " + strings.Repeat("element ", 1000)))
		home.apply(home.borrow(lender, "MSET {a}1 new {b}set new {b}created new"))
		home.apply(home.borrow(lender, "DEL {a}2 {b}deleted {b}list"))
		home.borrow(lender, "MSET {a}3 new {b}undecided new")
		parts := []*part{lender.saveAs(dir, 0), home.saveAs(dir, 1)}

		h := kv.Handover{From: 0, Groups: 2, Move: kv.Move{To: 2, Epoch: 9, Slots: &parts[0].slots}}
		target.apply(h.Open())
		restoring := kv.NewRestoring(at, time.Minute, func(batch *kv.MigrationBatch) error {
			_, err := kv.ReadReceipt(target.apply(h.Deliver(batch)).Reply)
			return err
		})
		check(t, errors.Join(giveSettled(restoring, dir, parts, h.Slots, false), restoring.Finish(0)))

		if open := target.machine.TakeLoanChanges().List; len(open) != 1 {
			t.Fatalf("at level %d, %d loans are open; want only the one that has no outcome", at, len(open))
		}
		for command, want := range map[string]string{
			"MGET {b}set {b}created {b}other": "*3 $3 new $3 new $3 old", "EXISTS {b}deleted {b}list": ":0",
		} {
			if got := strings.Join(strings.Fields(string(target.apply(*requestOf(command)).Reply)), " "); got != want {
				t.Errorf("at level %d, %s gave %q; want %q", at, command, got, want)
			}
		}

		check(t, os.WriteFile(parts[1].path(dir), []byte("damaged"), 0o600))
		for _, drops := range []bool{false, true} {
			err := giveSettled(kv.NewRestoring(at, time.Minute, func(*kv.MigrationBatch) error { return nil }), dir, parts, h.Slots, drops)
			if (err == nil) != drops || err != nil && !strings.Contains(err.Error(), parts[1].path(dir)) {
				t.Errorf("without the home's file, and with %t for dropping, it ended with %v", drops, err)
			}
		}
	}
}
