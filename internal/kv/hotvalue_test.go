package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

func TestALargeValueIsSentOnceForABurstOfSmallChanges(t *testing.T) {
	h := newHandover(t)
	h.source.want("OK", "SET", "{t}", strings.Repeat("v", 200_000))
	h.begin()
	h.catchUp()
	for range 20 {
		h.source.do("APPEND", "{t}", "v")
	}
	if parcel := h.parcel(h.Pack(h.receipt.MoveProgress, 8<<10)); !parcel.IsWhole() || parcel.Size() > 210_000 {
		t.Errorf("a parcel of %d bytes leaves %d bytes of the journal", parcel.Size(), parcel.Left)
	}
	h.finish()
	h.target.want("200020", "STRLEN", "{t}")
}

func TestAParcelKeepsToItsSizeWhateverTheValues(t *testing.T) {
	h := newHandover(t)
	h.source.want("OK", "SET", "{t}", strings.Repeat("v", MaxValue))
	h.begin()
	var symptom error
	if size := h.parcel(h.Pack(MoveProgress{}, 8<<10)).Size(); size > 16<<10 {
		symptom = fmt.Errorf("a parcel that was to have 8 KiB has %d bytes", size)
	}
	knownbug.Expect(t, "M211", symptom)
}

// A move ends only after a parcel that has every change.
func TestOneParcelCatchesUpWithSmallChangesToManyLargeValues(t *testing.T) {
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
	if parcel := h.parcel(h.Pack(h.receipt.MoveProgress, 128<<10)); !parcel.IsWhole() {
		symptom = fmt.Errorf("%d bytes have changed, and a parcel of %d lacks some", values, parcel.Size())
	}
	h.finish()
	h.target.want("200001", "STRLEN", "{t}5")
	knownbug.Expect(t, "N224", symptom)
}
