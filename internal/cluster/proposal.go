package cluster

import (
	"errors"
	"fmt"
	"slices"
)

// Proposal asks for a change in the Register.
type Proposal struct {
	Kind ProposalKind `json:"kind"`
	// Node has no ID, since the name says which node is meant.
	Node Node `json:"node"`
	// After is the Record.Joined that the proposer saw. So of two joins under one name only one
	// succeeds, and a proposal that is delayed or replayed undoes no later join.
	After uint64 `json:"after,omitempty"`
	// FileIsCurrent is for Forget. It says that the operator's cluster file lists the nodes that have joined.
	FileIsCurrent bool `json:"file_is_current,omitempty"`
	// Settings is for Configure.
	Settings string `json:"settings,omitempty"`
	// Groups is for the proposals about groups. Only AddGroups needs more of them than their IDs.
	Groups []GroupRecord `json:"groups,omitempty"`
}

// ProposalKind is what a Proposal asks for.
type ProposalKind string

const (
	// Join adds a node, or gives a known one new addresses, whatever the cluster files say.
	Join ProposalKind = "join"
	// Publish records what a node's own cluster file says of it, for the nodes whose files lack it or that have none.
	Publish ProposalKind = "publish"
	// Configure records the settings of an edited cluster file, for the nodes that have none. It names no node.
	Configure ProposalKind = "configure"
	// Retire records whether an edited cluster file marks a node as retired, for the nodes that have none.
	Retire ProposalKind = "retire"
	// Forget says that a node is gone for good. Its name and ID are never used again, but its addresses may be.
	Forget ProposalKind = "forget"
)

// Refused is the error of a proposal that would be refused again.
type Refused struct{ Reason error }

func (r Refused) Error() string { return r.Reason.Error() }

// ErrForgotten is why a forgotten node may not run.
func ErrForgotten(name string) error {
	return fmt.Errorf("the cluster has forgotten %s, and a name is never used again; join under a new name, on an empty directory", name)
}

// ErrOtherZone is why a node may not change its zone, by which its replicas were placed.
func ErrOtherZone(n Node, zone string) error {
	return fmt.Errorf("%s is in zone %s, and cannot move to zone %q; join under a new name", n.Name, n.Zone, zone)
}

// ErrMember is why a node may not be forgotten.
func ErrMember(name string, g GroupID) error {
	return fmt.Errorf("%s is still a member of %s; move its replicas with holdfast replace or drain first", name, g.Title())
}

// Title names a group in a sentence.
func (g GroupID) Title() string {
	if g == CatalogID {
		return "the catalog"
	}
	return fmt.Sprint("group ", g)
}

// ErrInDoubt is the error of a proposal that was put to the catalog, and got no answer.
var ErrInDoubt = errors.New("the change was proposed and not confirmed, so it may yet take effect, as soon as the catalog has a leader; " +
	"treat it as made, see holdfast doctor, and run the command again to finish it")

// maxLeft bounds Record.Left. The first place is always kept, since the oldest cluster files give it.
const maxLeft = 16

// Decide returns the records of the next revision, or none if the proposal is granted already.
// Any provisional ID of a node is made firm too, since a group may be using it.
func (d Description) Decide(p Proposal) (changes Changes, err error) {
	r, config := d.Register, d.Config()
	next := Register{Records: slices.Clone(r.Records), Revision: r.Revision + 1}
	for _, n := range config.Nodes[len(r.Records):] {
		next.Records = append(next.Records, Record{Node: n, Revision: next.Revision})
	}
	if !p.IsAboutGroups() {
		changes.Nodes, err = r.decideNode(next, config.Nodes, p)
	} else if changes.Groups, err = config.DecideGroups(p, next.Revision); !changes.IsEmpty() {
		changes.Nodes = next.Since(r.Revision).Nodes
	}
	return changes, err
}

// decideNode is Decide for a proposal about a node. Next is the coming revision so far, and nodes is what Merge gave.
func (r Register) decideNode(next Register, nodes Nodes, p Proposal) ([]Record, error) {
	record, known := next.Named(p.Node.Name)
	if p.Kind == Configure {
		record, known = next.Records[0], true
	}
	if !known {
		if p.Kind == Forget || p.Kind == Retire {
			return nil, fmt.Errorf("the cluster has no node named %q", p.Node.Name)
		}
		record.Node, record.Revision = p.Node, next.Revision
		record.ID, record.Added = NodeID(len(nodes)+1), true
		if p.Kind == Join {
			record.Joined = next.Revision
		}
		next.Records = append(next.Records, record)
		return next.Since(r.Revision).Nodes, nodes.admit(record.Node)
	}
	changed, err := record.grant(p, nodes[record.ID-1], next.Revision)
	if err != nil || !changed && record.Revision <= r.Revision {
		return nil, err
	}
	if record.Revision = next.Revision; p.Kind == Join || p.Kind == Publish {
		err = nodes.admit(record.Node)
	}
	next.Records[record.ID-1] = record
	return next.Since(r.Revision).Nodes, err
}

// grant changes the record of a known node. Listed is that node as Merge gave it.
func (record *Record) grant(p Proposal, listed Node, revision uint64) (changed bool, err error) {
	switch {
	case p.Kind == Forget:
		changed = !record.Forgotten
		record.Node = record.At(Node{})
		record.Retired, record.Forgotten, record.Left = true, true, nil
		return changed, nil
	case p.Kind == Configure:
		changed, record.Settings = record.Settings != p.Settings, p.Settings
		return changed, nil
	case p.Kind == Retire:
		retired := p.Node.Retired || record.Forgotten
		changed, record.Retired = record.Retired != retired, retired
		return changed, nil
	case p.Kind != Join && p.Kind != Publish:
		return false, fmt.Errorf("there is no proposal %q", p.Kind)
	case record.Forgotten:
		return false, ErrForgotten(record.Name)
	case p.Node.Zone != record.Zone:
		return false, ErrOtherZone(record.Node, p.Node.Zone)
	case record.Like(p.Node) == record.Node && (p.Kind == Publish || listed.SamePlace(p.Node)):
		return false, nil
	case p.After != record.Joined:
		return false, fmt.Errorf("another machine has joined as %s, at %s; give each machine a name of its own", record.Name, record.Peer)
	}
	if p.Kind == Join {
		record.Joined, record.Left = revision, leaving(record.Left, p.Node, listed, record.Node)
	}
	record.Node = record.Like(p.Node)
	return true, nil
}

// leaving returns Record.Left for a node that has moved.
func leaving(left []uint32, to Node, from ...Node) []uint32 {
	left = slices.Clone(left)
	for _, place := range from {
		if !slices.Contains(left, place.placeDigest()) {
			left = append(left, place.placeDigest())
		}
	}
	left = slices.DeleteFunc(left, func(place uint32) bool { return place == to.placeDigest() })
	if excess := len(left) - maxLeft; excess > 0 {
		left = slices.Delete(left, 1, 1+excess)
	}
	return left
}

// admit holds a node that is new, or has new addresses, to the rules of the cluster file.
func (nodes Nodes) admit(n Node) error {
	if n.ID > MaxNodes {
		return fmt.Errorf("the cluster has had %d nodes, which is the most; join under the name of one that is gone and not forgotten", MaxNodes)
	}
	if err := (&Config{Nodes: Nodes{n}}).checkNodes(); err != nil {
		return err
	}
	for _, other := range nodes {
		tcp := []string{other.Client, other.HTTP}
		if other.ID != n.ID && (other.Peer == n.Peer || slices.Contains(tcp, n.Client) || slices.Contains(tcp, n.HTTP)) {
			return fmt.Errorf("%s would share an address with %s (peer %s, client %s, http %s); give it others, or if %[2]s is gone for good, run holdfast forget %[2]s",
				n.Name, other.Name, other.Peer, other.Client, other.HTTP)
		}
	}
	return nil
}
