package keyspace

import "iter"

// Read names a read of a Store: a Get of Key or, if End is set, the start of a Scan.
type Read struct{ Key, End []byte }

// ReadOfRecord returns the read that View.Load makes.
func ReadOfRecord(key []byte) Read { return Read{Key: appendRecordKey(nil, positionOf(key), key)} }

// ReadOfMembers returns the range of a key's members, if the store has it as a collection. Each
// member's key is the range's start and then its name. Nothing meters this.
func ReadOfMembers(store Store, key []byte) (_ Read, ok bool) {
	var r Record
	stored, _, err := store.Get(ReadOfRecord(key).Key)
	if err != nil || !r.decode(stored) || !r.HasMembers() {
		return Read{}, false
	}
	return readOfGeneration(positionOf(key).Slot(), r.members.generation), true
}

func readOfGeneration(slot int, generation int64) Read {
	return Read{appendMemberKey(nil, slot, generation, nil), appendMemberKey(nil, slot, generation+1, nil)}
}

// Ahead warms a store's cache, once the store has turned out to be slow. It changes nothing else.
type Ahead interface {
	IsWanted() bool
	Fetch(reads []Read)
}

func (v *View) wantsReads() bool { return v.Ahead != nil && v.Ahead.IsWanted() }

// announceExpiries names what the sweep reads for some keys: each one's record, and its note of removals.
func (v *View) announceExpiries(entries []expiryEntry) {
	reads := make([]Read, 0, 2*len(entries))
	for _, e := range entries {
		reads = append(reads, ReadOfRecord(e.key), Read{Key: appendRemovalKey(nil, positionOf(e.key))})
	}
	v.Ahead.Fetch(reads)
}

// announceCleanups names the members of the next collections in the queue, and returns the place after those.
func (v *View) announceCleanups() (place int64) {
	const atOnce = 64
	var reads []Read
	queue := &v.State.Cleanup
	for place = queue.First; place < min(queue.First+atOnce, queue.End); place++ {
		var slot, generation int64
		queued, _, _ := v.Draft.Get(appendCleanupKey(nil, place)) // the sweep will meet any error
		if _, ok := readNumbers(queued, &slot, &generation); ok {
			reads = append(reads, readOfGeneration(int(slot), generation))
		}
	}
	v.Ahead.Fetch(reads)
	return place
}

// ReadOf returns the read that Get makes.
func (c *Collection) ReadOf(name []byte) Read { return Read{Key: c.appendKey(nil, name)} }

// WantsNames reports whether to call ReadAhead. Replicas differ in that.
func (c *Collection) WantsNames() bool { return c.view.wantsReads() }

// ReadAhead takes the names of members that are about to be read. Nothing meters it.
func (c *Collection) ReadAhead(names iter.Seq[[]byte]) {
	var reads []Read
	for name := range names {
		reads = append(reads, c.ReadOf(name))
	}
	c.view.Ahead.Fetch(reads)
}
