package replica

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
)

func TestFullFollowerTakesAnAppendUpToItsFirstWrite(t *testing.T) {
	name := func(id cluster.NodeID) string { return strconv.Itoa(int(id)) }
	node := guard.NewNode(1, guard.TimingFor(cluster.DefaultElectionTimeout), name, rand.New(rand.NewPCG(1, 1)), 0, 1)
	pool := NewPool(node, PoolConfig{})
	follower, _ := followerOf(pool, 0)
	follower.DiskSpent = func() bool { return true }

	// The write is of the leader's own term, so the append is not spared as an inherited one.
	prev := follower.Last()
	m := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(prev.Term + 1),
		Index: new(prev.Index), LogTerm: new(prev.Term), Commit: new(prev.Index),
	}
	for i, kind := range []entry.Type{entry.Sweep, entry.Sweep, entry.Writes, entry.Sweep} {
		data := entry.Header{Type: kind, Version: level.First}.Append(entry.AppendWatchers(nil, nil))
		m.Entries = append(m.Entries, &raftpb.Entry{Term: m.Term, Index: new(prev.Index + 1 + uint64(i)), Data: data})
	}
	follower.Receive(2, Message{Raft: m})
	pool.Tick()

	if taken := follower.Last().Index - prev.Index; taken != 2 {
		t.Errorf("a full follower took %d entries, and should take the 2 sweeps before the write", taken)
	}
}
