package libraries

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestBullMQLosesNoAcknowledgedJobWhileLeadersAreKilled(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	var done finishedJobs
	toBullMQ := startBullMQ(t, c, &done)
	enqueueWhileLeadersAreKilled(t, c, &done, func(_ int, name string) error { return toBullMQ(name) })
}

// startBullMQ runs testdata/queue.cjs until the test ends.
func startBullMQ(t *testing.T, c *lab.Cluster, done *finishedJobs) (enqueue func(name string) error) {
	queue := program(t.Context(), c, "node", "queue.cjs")
	input, err := queue.StdinPipe()
	must(t, err)
	output, err := queue.StdoutPipe()
	must(t, err)
	queue.Stderr = t.Output()
	must(t, queue.Start())
	t.Cleanup(func() { _ = queue.Wait() }) // it has been killed

	answers := make(chan string, 1)
	go func() {
		defer close(answers)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if name, ran := strings.CutPrefix(lines.Text(), "done "); ran {
				done.Store(name, true)
			} else {
				answers <- lines.Text()
			}
		}
	}()
	return func(name string) error {
		fmt.Fprintln(input, name)
		if answer := <-answers; answer != "added" {
			return fmt.Errorf("the queue said %q", answer)
		}
		return nil
	}
}
