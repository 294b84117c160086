package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// flipUnseen changes a stored value behind the running hash's back, as faulty memory does.
func flipUnseen(n *Node, right, wrong string) {
	m := n.process.machines[0]
	m.cluster.records[0].diverged = true
	m.queue(func() {
		m.sample()
		var key, value []byte
		_ = m.data.store.Scan(nil, nil, func(k, v []byte) bool { // a store in memory has no errors
			key, value = bytes.Clone(k), bytes.Clone(v)
			return !bytes.Contains(v, []byte(right))
		})
		m.data.store.Set(key, bytes.Replace(value, []byte(right), []byte(wrong), 1))
		m.data.diverged, m.executor = true, nil
	})
}

// The leader and the named node have the same running hash, so both are kept, and the leader stays.
func TestKeepRebuildsFromTheNamedCopy(t *testing.T) {
	c := New(Options{Seed: 1})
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

	if err := named.Keep(0, named.ID, 1); err != nil {
		t.Fatal(err)
	}
	c.Run(10 * time.Second)
	if status, _ := rebuilt.Status(0); c.Err() != nil || status.Dispute != nil || !holdsValue(named, "right value") || holdsValue(rebuilt, rebuilt.Name) {
		t.Fatalf("the dispute is %+v, or a copy is not as keep should leave it; %v", status.Dispute, c.Err())
	}
	var symptom error
	if holdsValue(rebuilt, "wrong value") {
		symptom = fmt.Errorf("%s was named, and %s was rebuilt with the wrong value of %s", named.Name, rebuilt.Name, leader.Name)
	} else if !holdsValue(rebuilt, "right value") {
		t.Fatalf("%s was not rebuilt", rebuilt.Name)
	}
	knownbug.Expect(t, "S15", symptom)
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
	var symptom error
	if !write.Served() {
		symptom = fmt.Errorf("n2 reaches every side, and its write got %q", write.Reply)
	}
	knownbug.Expect(t, "S17", symptom)
}
