package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
)

func TestALargeValueIsSentOnceForABurstOfSmallChanges(t *testing.T) {
	h := newHandover(t)
	h.source.want("OK", "SET", "{t}", strings.Repeat("v", 200_000))
	h.begin()
	h.catchUp()
	for range 20 {
		h.source.do("APPEND", "{t}", "v")
	}
	if batch := h.batch(h.Pack(h.receipt.MoveProgress, 8<<10)); !batch.IsWhole() || batch.Size() > 210_000 {
		t.Errorf("a migration batch of %d bytes leaves %d bytes of the journal", batch.Size(), batch.Left)
	}
	h.finish()
	h.target.want("200020", "STRLEN", "{t}")
}

// countPieces returns how many pieces of migration batches the target holds.
func (h *handover) countPieces() (count int) {
	h.target.check(h.target.machine.store.Scan(pieceKey(h.From, 0, 0), progressKey(h.From+1), func(_, _ []byte) bool {
		count++
		return true
	}))
	return count
}

func withLargeMigrationBatch(t *testing.T, l level.Level) (*handover, *MigrationBatch) {
	h := newHandoverAt(t, l)
	h.source.want("OK", "SET", "{t}", strings.Repeat("v", MaxValue))
	h.begin()
	return h, h.batch(h.Pack(MoveProgress{}, 8<<10))
}

func TestAMigrationBatchIsTakenOnlyOnceAllItsPiecesAreThere(t *testing.T) {
	h, batch := withLargeMigrationBatch(t, level.Newest)
	for _, piece := range [][2]int{{600_000, batch.Size()}, {0, 300_000}, {100, 200}, {250_000, 599_999}, {500_000, 700_000}} {
		if h.toTarget(h.DeliverStaged(batch)); h.receipt.EndsWith(batch) {
			t.Fatalf("the migration batch was taken without the piece %v", piece)
		}
		h.toTarget(h.StagePiece(batch, piece[0], piece[1]))
		h.target.open(h.target.snapshot())
	}
	h.toTarget(h.DeliverStaged(batch))
	if h.toTarget(h.StagePiece(batch, 0, 100)); !h.receipt.EndsWith(batch) || h.countPieces() > 0 {
		t.Fatalf("the migration batch was taken: %t; %d pieces are left", h.receipt.EndsWith(batch), h.countPieces())
	}
	h.finish()
	h.target.want(fmt.Sprint(MaxValue), "STRLEN", "{t}")
}

func TestNoPieceOutlastsItsMove(t *testing.T) {
	for name, end := range map[string]func(*handover){
		"an adoption": (*handover).finish,
		"a drop":      func(h *handover) { h.toTarget(h.Drop()) },
		"a mend": func(h *handover) {
			h.target.submit(HaltMoves(h.To, h.Groups, 9))
			h.target.submit(AssignSlots(h.To, 9, []cluster.SlotRange{{Last: cluster.Slots - 1, Group: h.From}}))
		},
	} {
		h, batch := withLargeMigrationBatch(t, level.Newest)
		if h.toTarget(h.StagePiece(batch, 0, 100)); h.countPieces() != 1 {
			t.Fatal("the piece was not stored")
		}
		if end(h); h.countPieces() > 0 {
			t.Errorf("a piece is left after %s", name)
		}
	}
}

func TestTheFourthLevelTakesNoPieces(t *testing.T) {
	h, batch := withLargeMigrationBatch(t, level.Fourth)
	if _, err := ReadReceipt(h.target.submit(h.StagePiece(batch, 0, 100))); err == nil || batch.MayGoInPieces() || h.countPieces() > 0 {
		t.Errorf("a piece got %v", err)
	}
}

func TestAMigrationBatchSaysHowMuchItLeavesBehind(t *testing.T) {
	const values, size = 6, 200_000
	for l, left := range map[level.Level]int64{level.Fourth: 0, level.Newest: 2} {
		h := newHandoverAt(t, l)
		for i := range values {
			h.source.want("OK", "SET", fmt.Sprint("{t}", i), strings.Repeat("v", size))
		}
		h.begin()
		h.catchUp()
		for i := range 3 * values {
			h.source.do("APPEND", fmt.Sprint("{t}", i%values), "v")
		}
		if backlog := h.batch(h.Pack(h.receipt.MoveProgress, 128<<10)).Backlog; backlog < left*size || backlog > left*(size+1000) {
			t.Errorf("at level %d, the backlog is %d", l, backlog)
		}
		h.finish()
		h.target.want("200003", "STRLEN", "{t}5")
	}
}

// The released slots wait for whatever is left, and a move aborts if that would take long.
func TestOneMigrationBatchCatchesUpWithSmallChangesToManyLargeValues(t *testing.T) {
	const values = 6
	h := newHandover(t)
	for i := range values {
		h.source.want("OK", "SET", fmt.Sprint("{t}", i), strings.Repeat("v", 200_000))
	}
	h.begin()
	h.catchUp()
	for i := range values {
		h.source.do("APPEND", fmt.Sprint("{t}", i), "v")
	}
	var symptom error
	if batch := h.batch(h.Pack(h.receipt.MoveProgress, 128<<10)); !batch.IsWhole() {
		symptom = fmt.Errorf("%d bytes have changed, and a migration batch of %d lacks some", values, batch.Size())
	}
	h.finish()
	h.target.want("200001", "STRLEN", "{t}5")
	knownbug.Expect(t, "N224", symptom)
}
