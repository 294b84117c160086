package keyspace

import "bytes"

// Rename gives a live key's value and deadline to another key of its slot, and removes the first.
// Members are stored under a generation and not under a key, so they stay where they are.
func (v *View) Rename(from, to Record) {
	v.replace(&to, from.Kind, from.Value, from.members, from.Deadline)
	from.members = members{}
	v.Remove(from)
}

// Copy gives a live key's value and deadline to another key too. It writes every member again.
func (v *View) Copy(from, to Record) {
	to.Deadline = from.Deadline
	value, copied := bytes.Clone(from.Value), v.Collection(to)
	if copied.Clear(); from.HasMembers() {
		var all [][2][]byte
		v.Collection(from).Scan(nil, func(name, value []byte) bool {
			all = append(all, [2][]byte{bytes.Clone(name), bytes.Clone(value)})
			return true
		})
		for _, member := range all {
			copied.Fill(member[0], member[1])
		}
	}
	copied.SetDiscards(from.members.discards)
	copied.Save(from.Kind, value)
}

// StoredBytes is the size of a live key's pairs in the store, before compression.
func (r *Record) StoredBytes() int64 {
	header := *r
	header.Value = nil
	own := 1 + positionSize + len(r.Key) + len(header.encode(nil)) + len(r.Value)
	return int64(own) + r.members.bytes + r.members.count*memberPrefixSize
}
