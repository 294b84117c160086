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
