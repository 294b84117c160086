package dispute

import "github.com/tarrow/holdfast/internal/wire"

// Append appends the record's form, on disk and on the wire.
func (r *Record) Append(b []byte) []byte {
	named := r.Verdict.Named != 0
	b = wire.Append(b, uint64(r.Source), r.CopiedAt, wire.Flags(r.Rejected, named), r.Verdict.Number, r.Verdict.Index)
	b = wire.AppendNodes(b, r.Verdict.Kept)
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
	r.Verdict = Verdict{Number: from.Uint(), Index: from.Uint(), Kept: from.Nodes()}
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
