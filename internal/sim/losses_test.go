package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// losses keeps the loss of data within what the cluster promises to survive. Only a minority
// of a group's voters may have lost data and not yet caught up, however few voters it once had.
// A former member counts if it is rolled back, but any number may be wiped.
type losses struct {
	lost   map[replicaID]loss
	images map[*Node][]Image
}

type replicaID struct {
	node  *Node
	group cluster.GroupID
}

type loss int

const (
	lostAll  loss = iota + 1
	lostSome      // rolled back or damaged, so that it may look whole
)

func newLosses(c *Cluster) losses {
	l := losses{lost: map[replicaID]loss{}, images: map[*Node][]Image{}}
	for _, n := range c.nodes {
		l.keepImage(n)
	}
	return l
}

func (l *losses) keepImage(n *Node) { l.images[n] = append(l.images[n], n.Image()) }

func (f *faults) wipe(n *Node) { f.loseAndRestart(n, lostAll, n.Wipe) }

func (f *faults) loseData(n *Node) {
	images := f.images[n]
	rollBack := func() { n.RollBack(pick(f.random, images[len(images)-1], pick(f.random, images...))) }
	if f.chance(1.0 / 3) {
		f.wipe(n)
	} else {
		f.loseAndRestart(n, lostSome, pick(f.random, n.Damage, rollBack))
	}
}

// loseKeys damages one replica's data, and leaves its log and its process alone.
func (f *faults) loseKeys(n *Node) {
	if g := f.anyReplicated(); f.allowLoss(n, lostSome, g) {
		n.DamageData(g)
	}
}

func (f *faults) loseAndRestart(n *Node, kind loss, strike func()) {
	var groups []cluster.GroupID
	for g := range f.groups {
		groups = append(groups, g)
	}
	if f.allowLoss(n, kind, groups...) {
		strike()
		pick(f.random, f.crash, f.powerOff)(n)
		vouchForFileIfLost(n)
	}
}

// vouchForFileIfLost plays the operator of a node whose disk has lost its extent. The word is true, since every
// node has the same file. It is given before any group needs it, so that replicas count as early as they can.
func vouchForFileIfLost(n *Node) {
	if n.image.extent == 0 {
		n.VouchForFile()
	}
}

// vouchForShortGroups plays, for the rest of an act, the operator who has forced a group to shrink so far that it cannot
// be unanimous. The word is given only if a voter's status asks for it on that ground, and only for disks of which it is true.
// It is also given for the open bug C710, where a leader has cut its log after a freeze.
func (f *faults) vouchForShortGroups() {
	for g := range f.groups {
		asksForIt := func(n *Node) bool {
			status, _ := n.Status(g)
			isC710 := strings.Contains(status.Waiting, "which was being promoted") && n.image.groups.of(g).vote.Doubtful
			return strings.HasPrefix(status.Waiting, "has only ") || isC710
		}
		if !slices.ContainsFunc(voters(f.Cluster, g), asksForIt) {
			continue
		}
		for _, n := range voters(f.Cluster, g) {
			if n.image.groups.of(g).unsealed && !trusted(n, g) && f.lost[replicaID{n, g}] == 0 {
				n.Crash()
				n.Vouch(g)
				n.Start()
				reached.add("operators' words for groups that are too short", 1)
			}
		}
	}
	f.soon(500*time.Millisecond, f.vouchForShortGroups)
}

// allowLoss records a loss, unless it would be one too many.
func (f *faults) allowLoss(n *Node, kind loss, groups ...cluster.GroupID) bool {
	f.forgetMendedLosses()
	before := maps.Clone(f.lost)
	for _, g := range groups {
		f.lost[replicaID{n, g}] = kind
		if !f.survivable(g, f.possibleLists(g)...) {
			f.lost = before
			return false
		}
	}
	reached.add("losses of data", 1)
	return true
}

func (f *faults) forgetMendedLosses() {
	maps.DeleteFunc(f.lost, func(r replicaID, _ loss) bool {
		status, _ := r.node.Status(r.group)
		return f.Members(r.group).Has(r.node.ID) && status.Ready && trusted(r.node, r.group)
	})
}

// survivable reports whether the group could bear the losses with each of these lists of voters.
// An earlier list may have lost as many as a present one may, or else a minority of its own.
func (f *faults) survivable(g cluster.GroupID, lists ...cluster.Members) bool {
	for _, list := range lists {
		if lost := f.lostOf(g, list); lost > minority(len(list.Voters)) || g == cluster.CatalogID && lost > minority(f.Config.Replicas) {
			return false
		}
		promised := minority(min(len(list.Voters), f.Config.Replicas))
		for _, earlier := range f.records.of(g).lists {
			if f.lostOf(g, earlier) > max(promised, minority(len(earlier.Voters))) {
				return false
			}
		}
	}
	return true
}

func minority(voters int) int { return (voters - 1) / 2 }

// lostOf counts a list's voters that have lost data, but for those that are removed and wiped.
func (f *faults) lostOf(g cluster.GroupID, list cluster.Members) (count int) {
	for _, id := range list.Voters {
		if kind := f.lost[replicaID{f.Node(id), g}]; kind == lostSome || kind == lostAll && !f.removed(g, id) {
			count++
		}
	}
	return count
}

// removed reports whether a node is no member, and a majority has that on disk.
func (f *faults) removed(g cluster.GroupID, id cluster.NodeID) bool {
	knowing := slices.DeleteFunc(voters(f.Cluster, g), func(n *Node) bool { return !knowsMembers(n, g) })
	wasVoter := f.records.of(g).previous.IsVoter(id)
	return !f.Members(g).Has(id) && (!wasVoter || len(knowing) >= f.Members(g).Quorum())
}
