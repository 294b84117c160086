package divergence

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
)

// Status is nil unless the dispute is unsettled.
func (t *Tracker) Status() *Status {
	r := &t.record
	if !r.Unsettled() {
		return nil
	}
	s := &Status{Number: r.Verdict.Number + 1, Answers: t.conduct.standing == dispute.Upheld && t.replica.HasData()}
	if !r.Open() {
		s.Index, s.Kept = r.Verdict.Index, t.names(r.Verdict.Kept)
		if named := t.namedCopy(); named != 0 {
			s.Named = t.host.Name(named)
		}
		s.Sides = [][]string{s.Kept, {t.host.Name(t.self)}}
		return s
	}
	s.Index = max(r.Splits[dispute.Hash].Index, r.Splits[dispute.Digest].Index)
	for _, side := range r.Sides() {
		s.Sides = append(s.Sides, t.names(side.Nodes()))
		for _, held := range side {
			if held.Origin != held.Node {
				s.Copies = append(s.Copies, CopyStatus{Node: t.host.Name(held.Node), Of: t.host.Name(held.Origin)})
			}
		}
	}
	return s
}

// Status says which copies of a group's data differ.
type Status struct {
	// Number names the dispute in an order to settle it.
	Number uint64 `json:"number"`
	// Index is that of the entry after which they were found to differ.
	Index uint64 `json:"index"`
	// Sides holds the names of the nodes whose copies agree with each other, side by side.
	Sides [][]string `json:"sides"`
	// Copies lists those among them that were rebuilt from another, and so count with it.
	Copies []CopyStatus `json:"copies,omitempty"`
	// Answers means that a majority agrees with this replica, so that it may answer and lead.
	Answers bool `json:"answers"`
	// Kept is set if an operator has chosen those copies, and this one has yet to be replaced.
	Kept []string `json:"kept,omitempty"`
	// Named is the one among them that it must be rebuilt from, unless any will do.
	Named string `json:"named,omitempty"`
}

// CopyStatus says whose data a replica's was made from.
type CopyStatus struct {
	Node string `json:"node"`
	Of   string `json:"of"`
}

// VerdictStatus is nil if no dispute has been settled.
func (t *Tracker) VerdictStatus() *VerdictStatus {
	v := t.record.Verdict
	if v.Number == 0 {
		return nil
	}
	if v.Named != 0 {
		v.Kept = []cluster.NodeID{v.Named}
	}
	return &VerdictStatus{Dispute: v.Number, Chosen: t.names(v.Kept)}
}

// VerdictStatus says how a group's last dispute was settled.
type VerdictStatus struct {
	Dispute uint64 `json:"dispute"`
	// Chosen is the node that the operator named or, below level 3, all whose copies were kept.
	Chosen []string `json:"chosen"`
}
