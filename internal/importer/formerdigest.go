package importer

import "encoding/binary"

// The last release kept one digest for each key, which it worked out otherwise. Such a digest stays in a record,
// under a time that no other state has, until the key is next found equal or is written.
const formerDigestMark = -1

// explainsFormerly is explains for such a record. Its digest left out a hash's expiring fields, so another client
// may have written those. They count as the import's only if the source has the very same.
func (r record) explainsFormerly(have, want *value) bool {
	if len(r) < stateSize || int64(binary.BigEndian.Uint64(r)) != formerDigestMark ||
		have.absent() || binary.BigEndian.Uint64(r[8:]) != have.formerDigest() {
		return false
	}
	if have.items.lastToLive == nil {
		return true
	} else if want.kind != have.kind {
		return false
	}
	have.items.sortByName()
	want.items.sortByName()
	for p := range join(have.items.cursor(), want.items.cursor()) {
		if p.have.expires() && p.have != p.want {
			return false
		}
	}
	return true
}

func (v *value) formerDigest() uint64 {
	if v.stream != nil {
		return v.digestOfSum(v.formerStreamSum())
	}
	var sum uint64
	for i := range v.items.all {
		switch {
		case i.expires():
		case v.unordered():
			sum += i.digest()
		default:
			sum = hashOf(sum, i.text)
		}
	}
	return v.digestOfSum(sum)
}

func (v *value) formerStreamSum() uint64 {
	s := v.stream
	sum := hashOf(uint64(s.added), idText(s.lastID), idText(s.maxDeleted))
	for entry := range v.items.all {
		sum = hashOf(hashOf(sum, idText(entry.name)), texts([]any(appendFields(nil, entry.text)))...)
	}
	for name, g := range s.groups {
		sum += hashOf(uint64(g.read), "group", name, idText(g.lastID))
		for consumer := range g.consumers {
			sum += hashOf(0, "consumer", name, consumer)
		}
	}
	for i := range s.pending.all {
		d := deliveryOf(i)
		sum += hashOf(uint64(d.count), "delivery", d.group, idText(d.id), d.consumer)
	}
	return sum
}
