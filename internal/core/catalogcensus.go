package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

// canAnswerFor reports whether the catalog's voters can take the place of every node in a replica's census. The
// group's own members do not count among them, since those are the very disks that are in doubt.
func (c *Catalog) canAnswerFor(g *group) bool {
	return c.config.Cluster.CatalogAnswers() && len(c.votersOutside(g)) >= c.enough() && (g.level == 0 || g.recordsLists())
}

// recordsLists reports whether the group has had the catalog record every removal since this replica's data.
func (g *group) recordsLists() bool {
	return g.level >= level.Fourth || g.core.config.Founding.ByInitSince(level.Fourth) || g.core.wasAdded(g.id)
}

// takeCensus asks the catalog about a replica that needs a census, and tells its guard once enough voters know no newer list.
func (c *Catalog) takeCensus(g *group, round uint64) {
	members := c.known.MembersOf(g.id)
	answers := c.count(g, func(id cluster.NodeID, a listAnswer) bool { return a.round == round && !members.Has(id) })
	if answers >= c.enough() && c.config.Cluster.CatalogAnswers() && g.recordsLists() && !c.node.FileIsShort {
		g.markDirty().Guard.Recovery.CatalogKnowsNoNewer = true
		g.Guard.Place()
	} else {
		c.ask(g, c.core.Directory.census.catalogPause())
	}
}

// describeCensus adds the catalog to the sentence that says what a replica's census waits for.
func (c *Catalog) describeCensus(g *group) string {
	if !c.canAnswerFor(g) || !g.recordsLists() || c.node.FileIsShort {
		return ""
	}
	return fmt.Sprintf(". Any %d of these voters of the catalog would do instead, if they have its data: %s", c.enough(), strings.Join(c.names(c.votersOutside(g)), ", "))
}

func (c *Catalog) votersOutside(g *group) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(c.known.Catalog.Voters), c.known.MembersOf(g.id).Has)
}
