package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// These tests show open bugs that cost time or memory, and no answer.

// Its first four commands must be served.
func TestAPipelineOfWritesAndMessagesIsServedOnSlowLinks(t *testing.T) {
	c := withOutsider(t)
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 250 * time.Millisecond} })
	c.Run(SettleWithin)
	write, post := []string{"SET", "{trip}state", "v"}, []string{"PUBLISH", "{trip}news", "text"}
	call := c.Node(c.Leader(0).ID%3+1).submit(0, operation{commands: slices.Repeat([][]string{write, post}, 3)})
	c.Run(AnswerWithin)
	if !call.InDoubt() && !strings.HasPrefix(call.Reply, "*6\r\n+OK\r\n:0\r\n+OK\r\n:0\r\n") || c.Leader(0).Ask("EXISTS", "{trip}state").Reply != ":1\r\n" {
		t.Fatalf("the pipeline got %q", call.Reply)
	}
	var symptom error
	if call.Reply != "*6\r\n"+strings.Repeat("+OK\r\n:0\r\n", 3) {
		symptom = fmt.Errorf("with no fault, the pipeline got %q", call.Reply)
	}
	knownbug.Expect(t, "X45", symptom)
}
