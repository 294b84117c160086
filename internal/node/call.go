package node

import (
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
)

// Call is one client request on its way through the cluster.
type Call struct {
	// Group is for a request about all of one group's keys. If it is nil, the request goes by its slot.
	Group *cluster.GroupID
	// Request belongs to the node from Submit on; its bytes must not be reused.
	Request kv.Request
	// Arrived is when the client's command was read. The zero time stands for when the node takes the call.
	Arrived time.Time
	// Done is called exactly once, within three seconds of that, with a RESP3 reply
	// that may be one of the contract's errors. It runs on the node's loop, so
	// it must not block, and it must not change the reply. The node does not use the Call afterwards.
	Done func(reply []byte)
	// WakesNoGoroutine is a promise about Done, which spares the loop from yielding its processor afterwards.
	WakesNoGoroutine bool
	// Ending and Journey are set before Done is called.
	Ending  core.Ending
	Journey core.Journey

	loop      *loop         // that took it
	waited    time.Duration // from Arrived until the loop took it
	abandoned atomic.Bool
	offer     atomic.Uint32
}

// The states of Call.offer.
const (
	claimed = iota // the write may take effect
	offered
	withdrawn
)

// Offer is for the node, as Claim is; see core.Withdrawable.
func (c *Call) Offer() { c.offer.CompareAndSwap(claimed, offered) }

// Claim reports whether an attempt may be made.
func (c *Call) Claim() bool {
	return c.offer.CompareAndSwap(offered, claimed) || c.offer.Load() == claimed
}

// Withdraw reports whether a write has not taken effect, and now never will. It does not wait for
// the node's loop. Done is still called.
func (c *Call) Withdraw() bool {
	return c.offer.CompareAndSwap(offered, withdrawn) || c.offer.Load() == withdrawn
}

// End gives the call its reply.
func (c *Call) End(reply []byte, ending core.Ending) {
	c.Ending = ending
	c.Done(reply)
}

// Abandon says that nobody waits for the reply any more, so the node need not
// send the request again. Done is still called.
func (c *Call) Abandon() { c.abandoned.Store(true) }

// Topology is a node's view of where groups live. It is never changed once
// published, and a new one is published only when something differs.
type Topology struct {
	cluster.Directory
	// Cluster gives the settings. Nodes, groups and slots are the Directory's to say.
	Cluster *cluster.Config
	Self    cluster.NodeID
	// ClusterID is zero until the node has learnt it.
	ClusterID cluster.ID
	// Down holds the nodes known to be unable to serve, which may include Self.
	Down map[cluster.NodeID]bool
	// Sick holds the nodes of this zone that serve far worse than others, which may include
	// Self. Refuges holds those to which it may then send its clients.
	Sick, Refuges map[cluster.NodeID]bool
	// Hot holds the groups whose clients are to be kept away from their leaders.
	Hot map[cluster.GroupID]core.HotGroup
	// Stopped holds the groups that this node finds to have no leader.
	Stopped map[cluster.GroupID]bool
	// Incomplete means that Members may lack groups that this node belongs to.
	Incomplete bool
	// LacksNodes means that some peer knows of more nodes than this one.
	LacksNodes bool
}
