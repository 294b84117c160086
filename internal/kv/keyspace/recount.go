package keyspace

// Recount makes a keyspace consistent again after some of its pairs have been lost. It is shown
// those that are left in order of key, and then corrects each in a second pass.
type Recount struct {
	keys        int64
	collections map[generationOf]*tally
}

// generationOf names the members of one collection.
type generationOf struct {
	slot       int
	generation int64
}

// tally is what is left of a collection.
type tally struct {
	kind         Kind
	count, bytes int64
}

// survives is false for a hash with no field left, and for members without a record.
func (t *tally) survives() bool { return t != nil && (t.count > 0 || t.kind != KindHash) }

func (r *Recount) tallyOf(s Stored) *tally { return r.collections[generationOf{s.Slot, s.Generation}] }

// Saw takes a pair that is sound.
func (r *Recount) Saw(key, value []byte) {
	switch s := Inspect(key, value); {
	case s.Space == SpaceRecord && s.Generation == 0:
		r.keys++
	case s.Space == SpaceRecord:
		if r.collections == nil {
			r.collections = map[generationOf]*tally{}
		}
		r.collections[generationOf{s.Slot, s.Generation}] = &tally{kind: s.Kind}
	case s.Space == SpaceMember && r.tallyOf(s) != nil:
		t := r.tallyOf(s)
		t.count, t.bytes = t.count+1, t.bytes+int64(len(s.Member)+len(value))
	}
}

// KindOf returns the kind of the collection that a member belongs to, or None if its record is lost.
func (r *Recount) KindOf(member Stored) Kind {
	if t := r.tallyOf(member); t != nil {
		return t.kind
	}
	return None
}

// Agrees reports whether a record's counts are those of its members.
func (r *Recount) Agrees(record Stored) bool {
	count, bytes := r.Excess(record)
	return count == 0 && bytes == 0
}

// Excess returns by how much a record's counts are above those of its members.
func (r *Recount) Excess(record Stored) (count, bytes int64) {
	if t := r.tallyOf(record); t != nil {
		return record.Members - t.count, record.MemberBytes - t.bytes
	}
	return 0, 0
}

// Keys counts the keys that are left.
func (r *Recount) Keys() int64 {
	keys := r.keys
	for _, t := range r.collections {
		if t.survives() {
			keys++
		}
	}
	return keys
}

// Correct returns the value that a sound pair should have. The other collections than hashes are
// trees, which report what they lack: a page when they come to it, and any other member by the corrected count.
func (r *Recount) Correct(key, value []byte) (corrected []byte, kept bool) {
	s := Inspect(key, value)
	if s.Generation == 0 {
		return value, true
	}
	t := r.tallyOf(s)
	if s.Space == SpaceMember || !t.survives() {
		return value, t.survives()
	}
	var record Record
	record.decode(value) // Inspect has found it readable
	record.members.count, record.members.bytes = t.count, t.bytes
	return record.encode(nil), true
}
