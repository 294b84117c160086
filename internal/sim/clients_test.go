package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// TestClientsUseEveryCommand fails when kv gains a command that the clients never draw.
func TestClientsUseEveryCommand(t *testing.T) {
	c := New(Options{Seed: 1, Replicas: 3, Groups: 2, Grain: time.Millisecond})
	clients := c.StartClients(5 * time.Millisecond)
	clients.Combines = true
	clients.UseAllCommands()
	clients.censuses = []*census{nil, {Clients: clients, group: 1}}
	c.Run(12 * time.Second)
	if clients.Audit(); c.Err() != nil {
		t.Fatal(c.Err())
	}
	blocked := startBlockedClients(c, clients) // they wait for each other, so no one key owner could run them
	c.Run(4 * time.Second)
	if blocked.audit(); c.Err() != nil {
		t.Fatal(c.Err())
	}
	names := []string{"exec", "watch", "pipeline"}
	for _, spec := range kv.Specs() {
		names = append(names, spec.Name)
	}
	for _, name := range names {
		if clients.Checked[name] == 0 {
			t.Errorf("no answer to %s was checked; add it to the templates in commands.go", name)
		}
	}
}

func TestAReplicaThatDiffersIsNoticed(t *testing.T) {
	c := New(Options{Seed: 1, Replicas: 3})
	c.ExpectRecovery(SettleWithin)
	c.Node(1).Ask("SET", "k", "v")
	c.Node(3).process.machines[0].data.store.Set([]byte("stray"), nil)
	c.Node(3).Wipe() // which destroys the evidence
	c.Node(3).Start()
	c.ExpectRecovery(SettleWithin)
	if c.CompareReplicas(); c.Err() == nil || !strings.Contains(c.Err().Error(), "the data of n3 is not what the log makes") {
		t.Errorf("the comparison gave %v", c.Err())
	}
}
