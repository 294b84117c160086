package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// ID tells a cluster from every other, even one made from the same file or backup under the same key.
// It is the Birth of the catalog, and is zero until a node has learned that.
type ID uint32

// Admits reports whether two nodes may be of one cluster.
func (id ID) Admits(other ID) bool { return Birth(id).Admits(Birth(other)) }

func (id ID) String() string { return fmt.Sprintf("%08x", uint32(id)) }

// Register is what the catalog has decided about the cluster's nodes and groups. It is empty until one is added or
// removed. Each decision makes the next revision, so two copies with one revision are the same. It is never changed in place.
type Register struct {
	Cluster  ID     `json:"cluster,omitempty"`
	Revision uint64 `json:"revision,omitempty"`
	// Records are in the order of their IDs, with no gap.
	Records []Record `json:"nodes,omitempty"`
	// Groups are in the order of their IDs too.
	Groups []GroupRecord `json:"groups,omitempty"`
}

// Record is one node in a Register.
type Record struct {
	Node
	// Revision is that of the record's last change, and Joined that of the node's last join by a seed.
	Revision uint64 `json:"revision"`
	Joined   uint64 `json:"joined,omitempty"`
	// Left holds a digest of each place that the node has left by joining elsewhere. A cluster file that still gives one is out of date.
	Left []uint32 `json:"left,omitempty"`
	// Settings are those of the cluster file that was edited last. Only the first record has them.
	Settings string `json:"settings,omitempty"`
}

// Changes are the records of one revision, or of several that follow each other.
type Changes struct {
	Nodes  []Record
	Groups []GroupRecord
}

// IsEmpty reports whether nothing changes.
func (c Changes) IsEmpty() bool { return len(c.Nodes)+len(c.Groups) == 0 }

// Encode returns the form in which the catalog stores changes, and nodes send them: a line of nodes, and one of groups if there are any.
func (c Changes) Encode() []byte {
	nodes, errNodes := json.Marshal(c.Nodes)
	groups, errGroups := json.Marshal(c.Groups)
	if err := errors.Join(errNodes, errGroups); err != nil {
		panic(err) // a record holds only strings, numbers and booleans
	}
	if len(c.Groups) == 0 {
		return nodes
	}
	return slices.Concat(nodes, []byte("\n"), groups)
}

// DecodeChanges reads what Encode wrote.
func DecodeChanges(text []byte) (c Changes, ok bool) {
	nodes, groups, hasGroups := bytes.Cut(text, []byte("\n"))
	ok = json.Unmarshal(nodes, &c.Nodes) == nil && (!hasGroups || json.Unmarshal(groups, &c.Groups) == nil)
	return c, ok
}

// SamePlace reports whether two nodes have the same three addresses.
func (n Node) SamePlace(other Node) bool {
	return n.Peer == other.Peer && n.Client == other.Client && n.HTTP == other.HTTP
}

// At returns the node with the addresses of another.
func (n Node) At(other Node) Node {
	n.Peer, n.Client, n.HTTP = other.Peer, other.Client, other.HTTP
	return n
}

// Like returns the node with all that it may take from another. A founder keeps its host and rack, since the first placement depends on them.
func (n Node) Like(other Node) Node {
	if n.Added {
		n.Host, n.Rack, n.Spare = other.Host, other.Rack, other.Spare
	}
	return n.At(other)
}

func (n Node) placeDigest() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendln(nil, n.Peer, n.Client, n.HTTP))
}

// Named returns the record of the node with a name, if there is one.
func (r Register) Named(name string) (Record, bool) {
	if i := slices.IndexFunc(r.Records, func(record Record) bool { return record.Name == name }); i >= 0 {
		return r.Records[i], true
	}
	return Record{}, false
}

// Since returns the records that have changed after a revision.
func (r Register) Since(revision uint64) Changes {
	return Changes{
		slices.DeleteFunc(slices.Clone(r.Records), func(record Record) bool { return record.Revision <= revision }),
		slices.DeleteFunc(slices.Clone(r.Groups), func(record GroupRecord) bool { return record.Revision <= revision }),
	}
}

// With returns the register after some changes, which must be all that Since gives for its revision or an earlier one.
func (r Register) With(changes Changes) (Register, error) {
	next := Register{Cluster: r.Cluster, Revision: r.Revision, Records: slices.Clone(r.Records), Groups: slices.Clone(r.Groups)}
	for _, change := range changes.Nodes {
		switch at := int(change.ID) - 1; {
		case change.Revision <= r.Revision:
		case at == len(next.Records) && at < MaxNodes:
			next.Records = append(next.Records, change)
		case at >= 0 && at < len(next.Records) && next.Records[at].Name == change.Name:
			next.Records[at] = change
		default:
			return r, errors.New("the changes do not follow from this register")
		}
		next.Revision = max(next.Revision, change.Revision)
	}
	for _, change := range changes.Groups {
		switch at, found := findGroup(next.Groups, change.ID); {
		case change.ID >= CatalogID:
			return r, fmt.Errorf("no group can have the ID %d", change.ID)
		case change.Revision <= r.Revision:
		case found:
			next.Groups[at] = change
		default:
			next.Groups = slices.Insert(next.Groups, at, change)
		}
		next.Revision = max(next.Revision, change.Revision)
	}
	return next, nil
}

// Merge returns the cluster's nodes, from the register and a cluster file.
//
// The register gives the IDs. The nodes that only the file lists come after its own, so their IDs are provisional: a join
// that is decided first moves them up. Of a node that both list, the file gives the rest, so that an operator can
// mend addresses while the catalog has no leader. That is not so of a copy of another node's file, which nobody keeps up to date.
func (r Register) Merge(file Nodes, isCopy bool) Nodes {
	if len(r.Records) == 0 {
		return file
	}
	nodes, recorded := make(Nodes, len(r.Records)), make(map[string]*Record, len(r.Records))
	for i := range r.Records {
		nodes[i], recorded[r.Records[i].Name] = r.Records[i].Node, &r.Records[i]
	}
	for _, n := range file {
		switch record := recorded[n.Name]; {
		case record == nil:
			n.ID = NodeID(len(nodes) + 1)
			nodes = append(nodes, n)
		case isCopy || record.Forgotten:
		case slices.Contains(record.Left, n.placeDigest()):
			nodes[record.ID-1].Retired = n.Retired
		default:
			n.ID, n.Zone = record.ID, record.Zone
			nodes[n.ID-1] = n
		}
	}
	return nodes
}

// asOf returns the register without the places that nodes left up to a revision. A file that is newer may give one of those again.
func (r Register) asOf(revision uint64) Register {
	if revision > 0 {
		r.Records = slices.Clone(r.Records)
		for i := range r.Records {
			if r.Records[i].Joined <= revision {
				r.Records[i].Left = nil
			}
		}
	}
	return r
}

// AppendNames returns some names, followed by those of the others that are not among them.
func AppendNames(names, others []string) []string {
	has := make(map[string]bool, len(names))
	for _, name := range names {
		has[name] = true
	}
	return slices.Concat(names, slices.DeleteFunc(slices.Clone(others), func(name string) bool { return has[name] }))
}
