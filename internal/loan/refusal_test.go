package loan

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv"
)

// H1122. A node of 0.5.0 has run the first copy, which this one would have refused.
func TestARefusedTransactionsIDIsLookedUpFirst(t *testing.T) {
	transaction := func(serial int) kv.Request {
		var tx kv.Transaction
		tx.Queue(bytes.Fields(fmt.Appendf(nil, "ONCE %08x-%04x-7000-8000-%012x INCR a", start>>16, start&0xffff, serial)))
		tx.Queue(bytes.Fields([]byte("HEXPIRE b 60 FIELDS 1 gone")))
		req, _ := tx.Exec()
		return req
	}
	w := newWorld(t)
	deal, borrowed := kv.NewDeal(transaction(1)), kv.Borrowed{}
	deal.ID = w.NewID(0)
	borrowed.Add(w.apply(deal.Lend(0)).Reply)
	first, _ := kv.ReadRun(w.apply(deal.Run(borrowed)).Reply)
	if !bytes.HasPrefix(first, []byte("*2\r\n:1\r\n")) {
		t.Fatalf("the first copy got %q", first)
	}
	for serial, want := range []string{"-CROSSSLOT", string(first)} {
		w.reply = ""
		if w.borrower.Submit(transaction(serial), client{w}); w.steps() == "probe" {
			w.deliver()
		}
		if w.expect(""); !strings.HasPrefix(w.reply, want) {
			t.Errorf("ID %d got %q, want %q", serial, w.reply, want)
		}
	}
}
