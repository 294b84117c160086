package dispute

import "github.com/tarrow/holdfast/internal/wire"

// Append appends the record's form, on disk and on the wire. That leaves out the ballot.
func (r *Record) Append(b []byte) []byte {
	named := r.Verdict.Named != 0
	b = r.Verdict.appendKept(wire.Append(b, uint64(r.Source), r.CopiedAt, wire.Flags(r.Rejected, named)))
	if named {
		b = wire.Append(b, uint64(r.Verdict.Named))
	}
	for _, split := range r.Splits {
		b = wire.Append(b, split.Index, uint64(len(split.Sides)))
		for _, side := range split.Sides {
			b = wire.Append(b, uint64(len(side)))
			for _, c := range side {
				b = wire.Append(b, uint64(c.Node), uint64(c.Origin))
			}
		}
	}
	return b
}

// ReadRecord reads what Append wrote.
func ReadRecord(from *wire.Reader) (r Record) {
	r.Source, r.CopiedAt = from.Node(), from.Uint()
	var named bool
	from.Flags(&r.Rejected, &named)
	r.Verdict = readKept(from)
	if named {
		r.Verdict.Named = from.Node()
	}
	for kind := range r.Splits {
		split := &r.Splits[kind]
		split.Index = from.Uint()
		for range from.Count() {
			split.Sides = append(split.Sides, readSide(from))
		}
	}
	return r
}

func readSide(from *wire.Reader) (side Side) {
	for range from.Count() {
		side = append(side, Copy{Node: from.Node(), Origin: from.Node()})
	}
	if len(side) == 0 {
		from.Fail()
	}
	return side
}

// appendKept appends all of a verdict but the named node.
func (v Verdict) appendKept(b []byte) []byte {
	return wire.AppendNodes(wire.Append(b, v.rank(), v.Index), v.Kept)
}

func readKept(from *wire.Reader) Verdict {
	v := verdictOfRank(from.Uint())
	v.Index, v.Kept = from.Uint(), from.Nodes()
	return v
}

// Append appends a verdict that stands outside a record.
func (v Verdict) Append(b []byte) []byte { return wire.Append(v.appendKept(b), uint64(v.Named)) }

// ReadVerdict reads what Verdict.Append wrote.
func ReadVerdict(from *wire.Reader) Verdict {
	v := readKept(from)
	v.Named = from.Node()
	return v
}

// Append appends the ballot's form, on disk and on the wire.
func (b Ballot) Append(to []byte) []byte {
	return b.Verdict.Append(wire.Append(to, b.Promised, b.Term))
}

// ReadBallot reads what Ballot.Append wrote.
func ReadBallot(from *wire.Reader) Ballot {
	return Ballot{Promised: from.Uint(), Term: from.Uint(), Verdict: ReadVerdict(from)}
}
