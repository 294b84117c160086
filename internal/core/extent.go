package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// A census asks the nodes of the cluster file, so it is only as good as that file. A machine that was
// replaced and then rebuilt may well have the file from before its successor was added. If the voters
// beside it are old or missed the change, all look exactly as they would had the group never changed.
//
// So a census lets such a replica count only if the asker, and every node that answers, has an extent: a
// record of how many nodes it has ever known of, which the file covers. A node that helped to hand its
// group on knew of those that it handed it to. So the census reaches each of them in turn, or finds a
// file too short, however many have lost their disks since.
//
// A node that has lost both its disk and its memory has no extent, and init gives it none, since a script
// may run that on a rebuilt machine. It gets one when leaders have caught up all its replicas, or have confirmed that it has
// none, or from an operator who vouches for its file. A birth needs none (see guard.Node.FileInDoubt).

// Extent returns how many nodes this one has ever known the cluster to have, or zero if it may have
// forgotten some. It must be on disk no later than anything that the core saves.
func (c *Core) Extent() int { return c.Directory.census.extent() }

func (c *census) extent() int {
	if c.config.Extent > 0 || c.noneRebuilt() || c.isInNoGroup() {
		c.config.Extent = max(c.config.Extent, len(c.known.Nodes), len(c.config.Roster), int(c.directory.inUse))
	}
	return c.config.Extent
}

// noneRebuilt reports whether the node has replicas, and none is unplaced or as init left it.
func (c *census) noneRebuilt() bool {
	rebuilt := func(g *group) bool {
		return g.Guard.Recovery.Trust() == guard.Unplaced || g.Last().Term <= cluster.FoundingIndex
	}
	return len(c.replicas.held) > 0 && !c.directory.Incomplete() && !slices.ContainsFunc(c.replicas.held, rebuilt)
}

// isInNoGroup reports whether the node has no replica, has read the register, and has had every group confirm its members.
func (c *census) isInNoGroup() bool {
	return len(c.replicas.held) == 0 && c.known.HasCatalog() && c.replicas.core.readiness.confirmed
}

// fileCoversExtent reports whether the cluster file is known to list every node that this one has known of.
func (c *census) fileCoversExtent() bool { return c.extent() == len(c.known.Nodes) }

// unsure lists the nodes, this one included, of which that is not known in this round.
func (c *census) unsure() (ids []cluster.NodeID) {
	for _, n := range c.known.Nodes {
		if c.saidUnsure[n.ID] || n.ID == c.config.Self && !c.fileCoversExtent() {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (c *census) describeUnsure() string {
	unsure := c.unsure()
	if len(unsure) == 0 {
		return ""
	}
	return fmt.Sprintf(". The cluster file on %s may lack nodes that the group has moved to; if no leader comes, "+
		"run holdfast vouch, and if it is right, holdfast vouch --yes; or copy the newest file there, stop the node, run holdfast vouch --current-file, and start it",
		strings.Join(c.names(unsure[:min(len(unsure), mostNames)]), ", "))
}
