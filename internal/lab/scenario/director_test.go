package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/client"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/load"
)

// The wipe strikes after a power cut of every node, before its own node has started again.
func TestTheLabVouchesForANodeThatIsWipedJustAfterAPowerCut(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, c := t.Context(), labtest.Start(t, lab.Options{Direct: true})
	connection, err := client.New(client.Options{Addrs: []string{c.Node("n0").Client}, Password: c.Password})
	must(err)
	defer connection.Close()
	must(connection.Write(ctx, "SET", "fare", "12").Err())
	must(c.WaitCaughtUp(ctx))
	for _, n := range c.Nodes() {
		must(n.PowerCut())
	}
	for _, n := range c.Nodes()[:4] {
		must(n.Start())
	}

	d := director{cluster: c, clients: new(load.Generator), out: NewPrinter(t.Output()), start: time.Now()}
	must(d.play(ctx, ctx, []Timed{{For: time.Millisecond, Fault: lab.Fault{Kind: lab.Wipe, Nodes: []string{"n4"}}}}))
	if !slices.ContainsFunc(d.events, func(e Event) bool { return e.What == "vouch --current-file on n4" }) {
		t.Errorf("the group did not wait for an operator: %v", d.events)
	}
	must(c.WaitReady(ctx))
	if fare, err := connection.Read(ctx, "GET", "fare").Text(); fare != "12" {
		t.Errorf("the key holds %q, %v", fare, err)
	}
}
