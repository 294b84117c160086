package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/sim"
)

func (c *client) submit(n *sim.Node) {
	request, _ := kv.Prepare([][]byte{[]byte("INCR"), []byte("x")})
	n.Do(func(h *core.Core) { h.Origin.Submit(request, c) })
}

func TestARequestIsHeldNoLongerThanItsLinksNeed(t *testing.T) {
	for name, test := range map[string]struct{ delay, waited, want time.Duration }{
		"fast links":            {0, 0, core.ShortDeadline},
		"a wait in the gateway": {0, time.Second, core.ShortDeadline - time.Second},
		"slower links":          {100 * time.Millisecond, 0, core.ShortDeadline + 200*time.Millisecond},
		"the slowest links":     {290 * time.Millisecond, 0, core.Deadline},
	} {
		t.Run(name, func(t *testing.T) {
			c := sim.New(sim.Options{})
			for _, from := range c.Nodes() {
				for _, to := range c.Nodes() {
					c.SetLink(from.ID, to.ID, sim.Link{Delay: test.delay})
				}
			}
			c.Run(10 * time.Second)
			for _, n := range c.Nodes() {
				n.SetDisk(sim.Disk{LogStalled: true})
			}
			w, began := client{waited: test.waited}, c.Now()
			w.submit(c.Node(1))
			c.RunUntil(sim.AnswerWithin, func() bool { return w.reply != "" })
			const tick = 35 * time.Millisecond
			if took := c.Now() - began; took < test.want || took > test.want+tick || !strings.HasPrefix(w.reply, "-UNKNOWN") {
				t.Errorf("the write got %q after %v, want UNKNOWN after %v", w.reply, took, test.want)
			}
		})
	}
}

func TestAWriteWhoseTimeRanOutInTheGatewayIsNeverSent(t *testing.T) {
	c := sim.New(sim.Options{})
	c.Run(3 * time.Second)
	w := client{waited: core.Deadline}
	w.submit(c.Node(1))
	if expectCount(t, c, 0); !strings.HasPrefix(w.reply, "-TRYAGAIN") {
		t.Errorf("the write got %q", w.reply)
	}
}
