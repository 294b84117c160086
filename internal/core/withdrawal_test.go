package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/sim"
)

// impatient is a waiter that may withdraw its write.
type impatient struct {
	client
	offered, withdrawn bool
}

func (w *impatient) Offer() { w.offered = true }

func (w *impatient) Claim() bool {
	w.offered = false
	return !w.withdrawn
}

func (w *impatient) increment(n *sim.Node) {
	request, _ := kv.Prepare([][]byte{[]byte("INCR"), []byte("x")})
	n.Do(func(h *core.Core) { h.Origin.Submit(request, w) })
}

func TestAWithdrawnWriteIsNeverApplied(t *testing.T) {
	c := sim.New(sim.Options{})
	c.Run(900 * time.Millisecond) // there is no leader yet
	var kept, withdrawn impatient
	kept.increment(c.Node(1))
	withdrawn.increment(c.Node(1))
	if !c.RunUntil(time.Second, func() bool { return withdrawn.offered }) {
		t.Fatal("a write that waited for a leader was not offered")
	}
	withdrawn.withdrawn = true
	expectCount(t, c, 1)
	if kept.reply != ":1\r\n" || !strings.HasPrefix(withdrawn.reply, "-TRYAGAIN") {
		t.Errorf("the replies are %q and %q", kept.reply, withdrawn.reply)
	}
}

func TestAWriteThatWasSentCannotBeWithdrawn(t *testing.T) {
	c := sim.New(sim.Options{})
	c.Run(3 * time.Second)
	for _, n := range c.Nodes() {
		n.SetDisk(sim.Disk{LogStalled: true})
	}
	var w impatient
	w.increment(c.Node(1))
	if c.RunUntil(sim.AnswerWithin, func() bool { return w.offered }) || !strings.HasPrefix(w.reply, "-UNKNOWN") {
		t.Errorf("the write got %q; offered: %v", w.reply, w.offered)
	}
}
