package scenario

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
)

// reshuffle drains one node after another and adds it back, with the operator's
// own commands, until loading ends. The faults make many attempts fail part of the
// way, and the next attempt must carry on from there.
func (t *trial) reshuffle(loading context.Context) {
	random, nodes := rand.New(rand.NewPCG(t.Workload.Seed, 0)), t.cluster.Nodes()
	for {
		name := nodes[random.IntN(len(nodes))].Name
		for _, verb := range []string{"drain", "add"} {
			if !t.operate(loading, verb, name) {
				return
			}
			t.report.Reshuffles++
			t.out.Say("        >> finished: %s %s", verb, name)
		}
	}
}

// operate repeats a command until it succeeds, and reports whether it did.
func (t *trial) operate(loading context.Context, verb, name string) bool {
	for lab.Sleep(loading, time.Second) {
		_, err := t.cluster.Run(loading, verb, name, "--cluster", t.cluster.ClusterFile, "--password-file", t.cluster.PasswordFile)
		if err == nil {
			return true
		}
	}
	return false
}
