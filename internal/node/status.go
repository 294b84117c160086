package node

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/storage"
)

// Status is the body of GET /status. It holds no keys, values or secrets.
type Status struct {
	Node   string             `json:"node"`
	Zone   string             `json:"zone"`
	Groups []core.GroupStatus `json:"groups"`
	// Catalog describes the node's replica of the catalog, if it has one.
	Catalog *core.GroupStatus `json:"catalog,omitempty"`
	// Unready says why the node is not ready, if that is not for the state of a replica that it runs.
	Unready string `json:"unready,omitempty"`
	// Revision is that of the node's register, and FoundingToken is how a record there may name its process as a group's founder.
	Revision      uint64 `json:"register_revision,omitempty"`
	FoundingToken uint64 `json:"founding_token,string,omitempty"`
	// Levels are those that the program can run.
	Levels level.Range `json:"levels"`
	// Kept lists the groups that have removed this node, and whose data it still keeps.
	Kept      []int             `json:"kept,omitempty"`
	Peers     []core.PeerStatus `json:"peers"`
	Links     []link.Status     `json:"links"`
	Refused   []core.Refusal    `json:"refused,omitempty"`
	Keys      KeyStatus         `json:"cluster_keys"`
	Disk      DiskStatus        `json:"disk"`
	Counters  core.Counters     `json:"counters"`
	LogMemory LogMemory         `json:"log_memory"`
	Load      LoadStatus        `json:"load"`
	Sickness  core.Sickness     `json:"sickness,omitzero"`
	// Healing describes the silent voters of the groups that the node leads.
	Healing []core.RepairStatus `json:"healing,omitempty"`
	Holds   heal.Holds          `json:"holds,omitempty"`
	Doubts  []core.Doubt        `json:"doubts,omitempty"`
	// Troubles says what is wrong with the node's addresses and names.
	Troubles []string `json:"address_troubles,omitempty"`
}

// LogMemory is the log that a node holds in memory, over all its groups.
type LogMemory struct {
	Bytes int `json:"bytes"`
	// Unapplied is the part that has yet to be applied.
	Unapplied int `json:"unapplied_bytes"`
}

// DiskStatus describes a node's disk.
type DiskStatus struct {
	Full bool `json:"full"`
	// NoEntries means that the disk is so full that the node's replicas take no more writes from their leaders.
	NoEntries bool `json:"no_entries,omitempty"`
	// Stall is how long the disk has had work and finished none.
	Stall time.Duration `json:"stall_ns"`
	// Doubt says why the disk was distrusted when the node started.
	Doubt string `json:"doubt,omitempty"`
	// Founding says what the data began as: 1 for init, or else a digest of the backup.
	Founding cluster.Founding `json:"founding,omitempty"`
	// Level bars the programs that do not know it.
	Level level.Level `json:"level"`
	storage.Stats
}

// Status describes the node. Once it has stopped, it has no groups.
func (n *Node) Status() Status {
	fullness, _ := n.store.Fullness()
	s := Status{
		Node: n.self.Name, Zone: n.self.Zone, Levels: level.Own(), Troubles: n.troubles.list(), Load: *n.load.status.Load(),
		Disk: DiskStatus{
			Full: fullness >= guard.Full, NoEntries: fullness == guard.NoEntries,
			Doubt: n.doubt, Founding: n.store.Founding(), Level: n.store.Level(), Stats: n.store.Stats(),
		},
	}
	_ = n.ask(func() error {
		s.Groups, s.Peers, s.Links = n.core.Replicas.Status(), n.core.Peers(), n.core.Links()
		s.Counters, s.Disk.Stall, s.Kept = n.core.Counters(), n.core.Disk.Stall(), n.core.Replicas.Kept()
		s.Revision, s.FoundingToken = n.core.Description().Register.Revision, n.core.FoundingToken()
		s.Catalog, s.Unready = n.core.Catalog.Status(), n.core.Unready()
		s.Healing, s.Holds = n.core.Healing.Status()
		s.Doubts = n.core.Replicas.Doubts()
		s.Keys, s.Refused = n.keyStatus(), n.core.Refusals()
		s.LogMemory.Bytes, s.LogMemory.Unapplied = n.core.Replicas.LogMemory()
		s.Sickness = n.core.Sickness()
		n.commits.markBehind(time.Now(), s.Groups)
		return nil
	})
	return s
}
