package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// GroupRecord is a group in a Register, which lists those that were added or removed after the cluster's
// birth. No record is ever deleted, so no ID is used twice. See journal/adding-groups.md.
type GroupRecord struct {
	ID GroupID `json:"id"`
	// Revision is that of the record's last change.
	Revision uint64     `json:"revision,omitempty"`
	State    GroupState `json:"state,omitempty"`
	// Founders are the first voters of a group that was added, in order of preference as leader.
	Founders []Founder `json:"founders,omitempty"`
}

// Founder names the one process that may make a node's first replica of a group. Any other
// process of that node may have lost the replica with its disk, and so starts an empty one.
type Founder struct {
	Node NodeID `json:"node"`
	// Token is a random number that the process drew at its start, and keeps only in memory. The record drops it once the group is open.
	Token uint64 `json:"token,string,omitempty"`
}

// GroupState is how far a group has got in its life.
type GroupState string

const (
	// GroupFounding may never get a leader. It takes no slots, so it can be abandoned without being asked.
	GroupFounding GroupState = "founding"
	// GroupOpen has had a leader, and may take slots. The groups of the cluster's birth begin so.
	GroupOpen GroupState = "open"
	// GroupRemoved is gone for good.
	GroupRemoved GroupState = "removed"
)

// The proposals that name groups, and no node.
const (
	// AddGroups records groups with the next IDs, and their founders.
	AddGroups ProposalKind = "add-groups"
	// OpenGroups lets groups take slots.
	OpenGroups ProposalKind = "open-groups"
	// AbandonGroups removes groups that were never opened.
	AbandonGroups ProposalKind = "abandon-groups"
	// RemoveGroups removes groups whose own logs have said that they have no slots, and will take none.
	RemoveGroups ProposalKind = "remove-groups"
	// GiveUpGroups removes groups of which an operator says that no copy is left.
	GiveUpGroups ProposalKind = "give-up-groups"
)

// transitions gives the state that each of those proposals needs, and the one that it leads to.
var transitions = map[ProposalKind][2]GroupState{
	AddGroups:     {"", GroupFounding},
	OpenGroups:    {GroupFounding, GroupOpen},
	AbandonGroups: {GroupFounding, GroupRemoved},
	RemoveGroups:  {GroupOpen, GroupRemoved},
	GiveUpGroups:  {GroupOpen, GroupRemoved},
}

// RemovedIndex is that of the last list of members of a group that was removed. The list is empty, and
// newer than any other, so it stops an old replica wherever a newer list would.
const RemovedIndex = math.MaxInt64

// Members returns the list that the record stands for, which is zero if it says nothing of the members.
func (g GroupRecord) Members() (members Members) {
	if g.State == GroupRemoved {
		return Members{Index: RemovedIndex}
	}
	for _, founder := range g.Founders {
		members.Index, members.Voters = FoundingIndex, append(members.Voters, founder.Node)
	}
	return members
}

func findGroup(records []GroupRecord, id GroupID) (at int, found bool) {
	return slices.BinarySearchFunc(records, id, func(g GroupRecord, id GroupID) int { return cmp.Compare(g.ID, id) })
}

// Group returns the record of a group of keys. It has no state if no group ever had the ID.
func (c *Config) Group(id int) GroupRecord {
	switch at, found := findGroup(c.GroupRecords, GroupID(id)); {
	case id < 0 || id >= c.NextGroupID():
		return GroupRecord{}
	case found:
		return c.GroupRecords[at]
	}
	return GroupRecord{ID: GroupID(id), State: GroupOpen}
}

// NextGroupID is the lowest ID that no group has had.
func (c *Config) NextGroupID() int {
	if len(c.GroupRecords) == 0 {
		return c.Groups
	}
	return max(c.Groups, int(c.GroupRecords[len(c.GroupRecords)-1].ID)+1)
}

// GroupIDs lists the groups of keys that exist, in order.
func (c *Config) GroupIDs() []int { return c.GroupsThatAre(GroupFounding, GroupOpen) }

// GroupsThatAre lists the groups in any of some states, in order.
func (c *Config) GroupsThatAre(states ...GroupState) (ids []int) {
	for id := range c.NextGroupID() {
		if slices.Contains(states, c.Group(id).State) {
			ids = append(ids, id)
		}
	}
	return ids
}

// CheckGroup says why a number is not the ID of a group of keys, if it is not.
func (c *Config) CheckGroup(id int) error {
	switch c.Group(id).State {
	case "":
		return fmt.Errorf("there is no group %d; give a number from 0 to %d", id, c.NextGroupID()-1)
	case GroupRemoved:
		return fmt.Errorf("there is no group %d any more; holdfast status lists those that are left", id)
	}
	return nil
}

// IsAboutGroups reports whether the proposal is for DecideGroups.
func (p Proposal) IsAboutGroups() bool { return transitions[p.Kind][1] != "" }

// DecideGroups returns the records that a revision must have to grant a proposal, or none if it is granted already.
func (c *Config) DecideGroups(p Proposal, revision uint64) (changes []GroupRecord, err error) {
	from, to, nextID := transitions[p.Kind][0], transitions[p.Kind][1], c.NextGroupID()
	for i, wanted := range p.Groups {
		record := c.Group(int(wanted.ID))
		switch {
		case i > 0 && wanted.ID <= p.Groups[i-1].ID:
			return nil, errors.New("the groups are not in the order of their IDs")
		case p.Kind == AddGroups && len(record.Founders) > 0 && slices.Equal(record.Founders, wanted.Founders):
			continue
		case p.Kind == AddGroups:
			if err := c.admitGroup(wanted, nextID); err != nil {
				return nil, err
			}
			record, nextID = wanted, nextID+1
		case record.State == to:
			continue
		case record.State != from:
			return nil, cmp.Or(c.CheckGroup(int(wanted.ID)), fmt.Errorf("group %d is %s, and not %s; run the command again", wanted.ID, record.State, from))
		}
		changes = append(changes, record.advance(to, revision))
	}
	return changes, nil
}

// advance returns the record in its next state, with only what that still needs.
func (g GroupRecord) advance(to GroupState, revision uint64) GroupRecord {
	next := GroupRecord{ID: g.ID, Revision: revision, State: to}
	switch to {
	case GroupFounding:
		next.Founders = g.Founders
	case GroupOpen:
		for _, founder := range g.Founders {
			next.Founders = append(next.Founders, Founder{Node: founder.Node})
		}
	}
	return next
}

func (c *Config) admitGroup(g GroupRecord, nextID int) error {
	voters := g.Members().Voters
	switch {
	case nextID >= int(CatalogID):
		return fmt.Errorf("the cluster has had %d groups, which is the most", CatalogID)
	case int(g.ID) != nextID:
		return fmt.Errorf("the next group is %d, and not %d, so another command has added some; run this one again if you still want more", nextID, g.ID)
	case len(voters) != c.Replicas || len(slices.Compact(slices.Sorted(slices.Values(voters)))) != c.Replicas:
		return fmt.Errorf("group %d needs %d different founders", g.ID, c.Replicas)
	}
	for _, id := range voters {
		if n, listed := c.Node(id); !listed || n.Retired {
			return fmt.Errorf("%s cannot found a group, since it is retired or unknown", c.Name(id))
		}
	}
	return nil
}

// Subject names the node or the groups that the proposal is about.
func (p Proposal) Subject() string {
	if !p.IsAboutGroups() {
		return p.Node.Name
	}
	ids := make([]GroupID, len(p.Groups))
	for i, g := range p.Groups {
		ids[i] = g.ID
	}
	return fmt.Sprint(ids)
}
