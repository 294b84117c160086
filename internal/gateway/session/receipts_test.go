package session

import (
	"strings"
	"testing"
)

// Each of the two messages fills a call, so the receipt needs a third.
func TestAReceiptFollowsOnlyMessagesThatWereAllPosted(t *testing.T) {
	for first, want := range map[string]int{"+OK": 1, "-TRYAGAIN busy": 0, "-UNKNOWN lost": 0} {
		d, post := drive(t), "PUBLISH news "+strings.Repeat("x", maxPostBytes)
		d.send(Paused, "MULTI", "SET k 1", post, post, "EXEC")
		d.grantUntilParsed()
		write := d.calls[0]
		d.calls = nil
		d.commit(write)
		d.complete(always(first))
		d.complete(always("+OK"))
		if len(d.calls) != want || want == 1 && !d.calls[0].Request.IsReceipt() {
			t.Errorf("after %s for the first message, %d calls followed the second; want %d receipts", first, len(d.calls), want)
		}
	}
}
