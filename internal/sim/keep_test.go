package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"
)

// flipUnseen changes a stored value behind the running hash's back, as faulty memory does.
func flipUnseen(n *Node, right, wrong string) {
	m := n.process.machines[0]
	m.cluster.records[0].diverged = true
	m.queue(func() {
		m.sample()
		var key, value []byte
		_ = m.saved().store.Scan(nil, nil, func(k, v []byte) bool { // a store in memory has no errors
			key, value = bytes.Clone(k), bytes.Clone(v)
			return !bytes.Contains(v, []byte(right))
		})
		m.data.store.Set(key, bytes.Replace(value, []byte(right), []byte(wrong), 1))
		m.data.diverged, m.executor = true, nil
	})
}

// stageUnseenFault opens a dispute in which the leader and n2 have the same running hash, although the leader has a wrong value.
func stageUnseenFault(t *testing.T) (c *Cluster, named, rebuilt *Node) {
	c = New(Options{Seed: 1})
	c.ExpectRecovery(SettleWithin)
	leader, named, rebuilt := c.Leader(0), c.nodes[1], c.nodes[4]
	leader.Ask("SET", "cold", "right value")
	c.Run(time.Second)
	flipUnseen(leader, "right value", "wrong value")
	rebuilt.Diverge(0)
	c.Run(time.Second)
	leader.Ask("SET", "tick", "1")
	c.Run(2 * time.Second)
	if leader == named || leader == rebuilt || !holdsValue(leader, "wrong value") || !holdsValue(rebuilt, "right value") {
		t.Fatal("the staging went wrong")
	}
	return c, named, rebuilt
}

// Both the leader and the named node are kept, so the lead must move before anything is rebuilt.
func TestKeepRebuildsFromTheNamedCopy(t *testing.T) {
	c, named, rebuilt := stageUnseenFault(t)
	if err := named.Keep(0, named.ID, 1); err != nil {
		t.Fatal(err)
	}
	c.Run(10 * time.Second)
	// The comparison that follows a snapshot finds the former leader out, and opens the next dispute.
	status, _ := rebuilt.Status(0)
	onlyLeaderDiffers := status.Dispute != nil && status.Dispute.Number == 2 && fmt.Sprint(status.Dispute.Sides) == "[[n1] [n2 n3 n4 n5]]"
	if c.Err() != nil || !onlyLeaderDiffers || !holdsValue(named, "right value") || holdsValue(rebuilt, rebuilt.Name) {
		t.Fatalf("the dispute is %+v, or a copy is not as keep should leave it; %v", status.Dispute, c.Err())
	}
	if holdsValue(rebuilt, "wrong value") || !holdsValue(rebuilt, "right value") {
		t.Fatalf("%s was named, and %s was not rebuilt with its value", named.Name, rebuilt.Name)
	}
}

func holdsValue(n *Node, value string) (found bool) {
	_ = n.process.machines[0].data.store.Scan(nil, nil, func(_, v []byte) bool { // a store in memory has no errors
		found = bytes.Contains(v, []byte(value))
		return !found
	})
	return found
}

// n5 is a side by itself. The leader cannot reach it, and the other three can.
func TestALeaderThatIsCutOffFromASideGivesWay(t *testing.T) {
	c := New(Options{Seed: 1, NoRelay: true})
	c.ExpectRecovery(SettleWithin)
	c.Node(5).Diverge(0)
	c.Run(time.Second)
	c.Node(1).Ask("SET", "tick", "1")
	c.Run(2 * time.Second)
	if status, _ := c.Node(1).Status(0); status.Dispute == nil || c.Leader(0) != c.Node(1) {
		t.Fatal("the staging went wrong")
	}

	c.SetLink(1, 5, Cut)
	c.SetLink(5, 1, Cut)
	c.Run(SettleWithin)
	write := c.Node(2).Submit("SET", "key", "1")
	if c.Run(AnswerWithin); c.Err() != nil {
		t.Fatal(c.Err())
	}
	if !write.Served() {
		t.Fatalf("n2 reaches every side, and its write got %q", write.Reply)
	}
}
