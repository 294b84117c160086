package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/guard"
)

// Node is a machine: a disk, clocks, and perhaps a running process.
type Node struct {
	ID   cluster.NodeID
	Name string
	// Roster is the names that the disk has recorded, if a test sets them.
	Roster []string

	cluster      *Cluster
	clock        clock
	disk         Disk
	image        Image
	seal         mark               // in memory, so it outlives a process but not a boot
	sealedExtent int                // beside the seal
	steady       guard.SteadyRecord // likewise
	process      *process
	archives     perGroup[archive]
	logged       int  // bytes of entries, by all its processes
	unupgraded   bool // see Options.Unupgraded
	joining      bool
	wentBack     []cluster.GroupID // whose loss an operator has accepted, for the next start
	hadRefuge    bool              // it has been told to redirect, so it may answer MOVED
}

func newNode(c *Cluster, config cluster.Node, placement []cluster.Members) *Node {
	n := &Node{ID: config.ID, Name: config.Name, cluster: c, disk: HealthyDisk, unupgraded: slices.Contains(c.options.Unupgraded, config.ID)}
	n.clock = clock{reading: time.Second + c.upTo(time.Hour), rate: 1}
	n.image = foundingImage(n.ID, placement, c.options.Unvouched)
	n.image.foundAt(c.options.Level)
	n.seal, n.archives = n.image.mark, make([]archive, len(placement))
	if !c.options.Unvouched || !slices.ContainsFunc(placement, func(m cluster.Members) bool { return m.Has(n.ID) }) {
		n.VouchForFile()
	}
	return n
}

func (n *Node) tracef(format string, args ...any) {
	if n.cluster.options.Trace != nil {
		n.cluster.Tracef("%s %s", n.Name, fmt.Sprintf(format, args...))
	}
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool { return n.process != nil }

// Paused reports whether the node's process is paused.
func (n *Node) Paused() bool { return n.process != nil && n.process.paused }

// Start starts a process, unless one is running.
func (n *Node) Start() {
	if n.process == nil && !n.mustJoin() {
		n.tracef("starts")
		n.start()
		n.reach(started)
	}
}

// Crash kills the process. Some of what it had not synced may survive, and so
// does the seal.
func (n *Node) Crash() {
	p := n.process
	if p == nil {
		return
	}
	n.tracef("crashes")
	p.keepSomeUnsynced()
	p.sampleReplicas()
	n.process, n.unupgraded = nil, false
	n.clock.set(n.cluster.now, n.clock.rate, false)
	for _, call := range p.calls {
		call.end(nil)
	}
}

// Stop is Crash, and also forgets the steady time, as a process does whose seal is not in memory.
func (n *Node) Stop() {
	n.Crash()
	n.steady = guard.SteadyRecord{}
}

// PowerOff is Stop, and also loses the seal and restarts the monotonic clock.
func (n *Node) PowerOff() {
	n.Stop()
	n.tracef("loses power")
	n.seal, n.sealedExtent = mark{}, 0
	n.loseSomeArchived()
	n.clock.reading, n.clock.since = time.Second, n.cluster.now
}

// Pause stops the process from taking turns. Its inputs queue up.
func (n *Node) Pause() { n.setPaused(true, "pauses") }

// Freeze is Pause, and also stops the monotonic clock, as the suspension of a
// virtual machine may.
func (n *Node) Freeze() {
	n.setPaused(true, "freezes")
	n.clock.set(n.cluster.now, n.clock.rate, n.Running())
}

// Resume ends a pause.
func (n *Node) Resume() { n.setPaused(false, "resumes") }

func (n *Node) setPaused(paused bool, verb string) {
	if p := n.process; p != nil && p.paused != paused {
		n.tracef("%s", verb)
		p.paused, p.pausedUntil = paused, n.cluster.now
		n.clock.set(n.cluster.now, n.clock.rate, false)
	}
}

// Do runs an operation, such as Replicas.MoveLeader, in a turn of its own. It does
// nothing, and returns false, if the node is down or paused. It must not be
// called from within a turn, as by a Call's Done.
func (n *Node) Do(operation func(*core.Core)) bool {
	p := n.process
	if p == nil || p.paused {
		return false
	}
	p.post(func() { operation(p.core) })
	p.turn()
	return true
}

// Leads returns the term in which the node believes that it leads a group, or zero.
func (n *Node) Leads(g cluster.GroupID) uint64 {
	if n.process == nil {
		return 0
	}
	return n.process.core.Replicas.Leads(g)
}

// Status describes the node's replica of a group, if it is running one.
func (n *Node) Status(g cluster.GroupID) (status core.GroupStatus, found bool) {
	if n.process == nil {
		return status, false
	}
	for _, s := range n.process.statuses() {
		if s.ID == int(g) {
			return s, true
		}
	}
	return status, false
}
