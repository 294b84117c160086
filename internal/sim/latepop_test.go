package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestALatePopTakesNothingOnceItsRetryHasHadANull(t *testing.T) {
	c := withOutsider(t)
	leader := c.Leader(0)
	slow := c.Node(leader.ID%3 + 1)
	c.SetLinks(func(from, _ cluster.NodeID) Link {
		if from == slow.ID {
			return Link{Delay: 1500 * time.Millisecond}
		}
		return Link{Delay: 100 * time.Microsecond}
	})
	pop := []string{"ONCE", (&Clients{cluster: c}).requestID(), "BLPOP", "q", "0.7"}
	first := slow.block(pop...)
	c.Run(200 * time.Millisecond)
	first.HungUp = true
	retry := leader.block(pop...)
	if c.Run(800 * time.Millisecond); retry.Reply != "_\r\n" {
		t.Fatalf("the retry got %q", retry.Reply)
	}
	leader.Ask("RPUSH", "q", "<a>")
	c.Run(2 * time.Second)
	if left := leader.Ask("LLEN", "q").Reply; left != ":1\r\n" {
		t.Errorf("the list's length is %q", left)
	}
	again := leader.block(pop...)
	if c.Run(100 * time.Millisecond); !slices.Equal(tokensIn(again.Reply), []string{"<a>"}) {
		t.Errorf("the same ID then got %q, though a null leaves it unused", again.Reply)
	}
}
