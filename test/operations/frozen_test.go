package operations

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// With one voter of three dead, the group needs the other two. The timeout makes a freeze count from 3.3 s.
func TestAFrozenMachineCountsAsRebootedAndAPausedProcessDoesNot(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Groups: 1, ElectionTimeout: 100 * time.Millisecond, Faulty: true, Direct: true})
	connection, stopped, dead := plainClient(t, c), c.Node("n1"), c.Node("n2")
	write := func() error { return connection.Set(t.Context(), "key", "value", 0).Err() }
	stop := func(kind lab.Kind) {
		injury, err := c.Inject(t.Context(), lab.Fault{Kind: kind, Nodes: []string{stopped.Name}})
		must(t, err)
		_, err = c.Inject(t.Context(), lab.Fault{Kind: lab.Clock, Nodes: []string{"all"}, Jump: time.Hour})
		must(t, err)
		time.Sleep(5 * time.Second)
		must(t, injury.Heal())
	}
	must(t, dead.Kill())

	stop(lab.Pause)
	if eventually(t, write); strings.Contains(stopped.LogTail(), "was frozen") {
		t.Fatal("a pause and a step of the wall clocks were taken for a freeze")
	}

	stop(lab.Freeze)
	awaitLog(t, stopped, "there is no seal")
	awaitWaiting(t, stopped, "n2")
	if write() == nil {
		t.Error("a machine that had been frozen made a majority")
	}
	startAndAwait(t, dead, stopped)
	eventually(t, write)
}
