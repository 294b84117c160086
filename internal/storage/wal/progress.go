package wal

import (
	"math"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// Progress says which point in a group's history its data stands at.
type Progress struct {
	Applied replica.Position
	Members cluster.Members
}

// holdersMark is no term. It begins a progress that has holders, which only a group of the third level has.
const holdersMark = math.MaxUint64

func (p Progress) Append(b []byte) []byte {
	if len(p.Members.Holders) > 0 {
		b = wire.AppendHolders(wire.Append(b, holdersMark), p.Members.Holders)
	}
	return wire.AppendMembers(wire.Append(b, p.Applied.Term, p.Applied.Index), p.Members)
}

func ReadGroup(r *wire.Reader) cluster.GroupID { return cluster.GroupID(r.UpTo(cluster.GroupIDs - 1)) }

func ReadProgress(r *wire.Reader) Progress {
	var holders cluster.Holders
	term := r.Uint()
	if term == holdersMark {
		holders, term = r.Holders(), r.Uint()
	}
	p := Progress{Applied: replica.Position{Term: term, Index: r.Uint()}, Members: r.Members()}
	p.Members.Holders = holders
	return p
}
