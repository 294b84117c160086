package libraries

import (
	"bufio"
	"context"
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestBullMQCompletesAJobThatEndsWhileItsNodeIsCutOff(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	worker := program(ctx, c, "node", "completion.cjs")
	input, err := worker.StdinPipe()
	must(t, err)
	output, err := worker.StdoutPipe()
	must(t, err)
	worker.Stderr = t.Output()
	must(t, worker.Start())
	t.Cleanup(func() { _ = worker.Wait() }) // it has been killed

	lines := bufio.NewScanner(output)
	for _, act := range []func(*lab.Node) error{(*lab.Node).Pause, (*lab.Node).Resume} {
		if !lines.Scan() {
			t.Fatal("the worker has ended")
		}
		for _, n := range c.Nodes()[1:] {
			must(t, act(n))
		}
		if lines.Text() == "refused" {
			must(t, c.WaitReady(ctx))
		}
		_, err := fmt.Fprintln(input)
		must(t, err)
	}
	if lines.Scan(); lines.Text() != "completed" {
		t.Errorf("a job that succeeded was not completed, but %s", lines.Text())
	}
}
