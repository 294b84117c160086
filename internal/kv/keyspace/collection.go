package keyspace

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/kv/work"
)

// members is what a record says of the members that are stored apart from it.
//
// They are stored under a generation, and not under the client's key. Each generation
// is a version that the group uses for nothing else, so a key that is made again never
// sees the members that it had before, however long they wait to be cleaned up.
type members struct {
	generation int64 // 0 for none
	count      int64
	bytes      int64 // of names and values
	discards   bool  // some wait to be freed, so the sweep must visit the key
}

// Generation is that of the record's members, or 0 if it has none.
func (r *Record) Generation() int64 { return r.members.generation }

// Collection is the members of one key while a command works on them: short names
// with values, in order of name. Each kind chooses what the names and values mean.
//
// A command that changes any member must end with Save or Remove. That rewrites the
// key's record, so WATCH and expiry need to know nothing of members.
type Collection struct {
	view    *View
	record  Record
	members members
	before  []byte // see Before
}

// Slot is that of the key.
func (c *Collection) Slot() int { return c.record.Slot() }

// Collection returns the members of a record that has them. For any other it starts an
// empty collection, which Save puts in the place of the key's value.
func (v *View) Collection(r Record) *Collection {
	c := &Collection{view: v, record: r, members: r.members}
	if !r.HasMembers() {
		c.members = members{}
	}
	return c
}

// Before returns the members that sort before a name, given how many they are. It is only
// for reading, and its Bytes is zero.
func (c *Collection) Before(name []byte, count int64) *Collection {
	return &Collection{view: c.view, record: c.record, members: members{generation: c.members.generation, count: count}, before: name}
}

// end is the key of the store at which the members end.
func (c *Collection) end() []byte {
	if c.before != nil {
		return c.appendKey(nil, c.before)
	}
	return appendMemberKey(nil, c.record.position.Slot(), c.members.generation+1, nil)
}

// begin gives a new collection its generation. That waits for its first member, since a read must change nothing.
func (c *Collection) begin() {
	if c.members.generation == 0 {
		c.view.State.Version++
		c.members.generation = c.view.State.Version
	}
}

// Len counts the members.
func (c *Collection) Len() int64 { return c.members.count }

// SetDiscards says, before Save, whether any members wait to be freed.
func (c *Collection) SetDiscards(some bool) { c.members.discards = some }

// Bytes is the size of all the names and values.
func (c *Collection) Bytes() int64 { return c.members.bytes }

func (c *Collection) appendKey(b, name []byte) []byte {
	return appendMemberKey(b, c.record.position.Slot(), c.members.generation, name)
}

func (c *Collection) key(name []byte) []byte {
	c.view.key = c.appendKey(c.view.key[:0], name)
	return c.view.key
}

// Get returns a member's value, which is valid until the next read through the View.
func (c *Collection) Get(name []byte) (value []byte, found bool) {
	key := c.key(name)
	if c.isNew() && c.view.Draft.find(key) < 0 { // the store has none of its members
		c.view.Meter.Charge(work.PriceDrafted)
		return nil, false
	}
	return c.view.get(key)
}

// isNew reports whether this command started the collection.
func (c *Collection) isNew() bool {
	return c.members.generation == 0 || c.members.generation != c.record.members.generation
}

// Set stores a member, and reports whether it is new.
func (c *Collection) Set(name, value []byte) (added bool) {
	c.begin()
	added = !c.uncount(name)
	c.members.count, c.members.bytes = c.members.count+1, c.members.bytes+int64(len(name)+len(value))
	c.view.set(c.key(name), value)
	return added
}

// Fill is a cheaper Set, for a collection that this command started and a name that
// is not in it. It reads nothing, so the value of the key's old record stays valid.
func (c *Collection) Fill(name, value []byte) {
	c.begin()
	c.members.count, c.members.bytes = c.members.count+1, c.members.bytes+int64(len(name)+len(value))
	if key := c.key(name); c.view.Meter.ChargeCall(work.PriceAppended, (len(key)+len(value))*work.PriceByteWritten) {
		c.view.Draft.Set(key, value)
	}
}

// Add is a cheaper Set, for a name that the caller knows to be absent.
func (c *Collection) Add(name, value []byte) {
	if c.isNew() {
		c.Fill(name, value)
		return
	}
	c.members.count, c.members.bytes = c.members.count+1, c.members.bytes+int64(len(name)+len(value))
	c.view.set(c.key(name), value)
}

// Overwrite is a cheaper Set, for a member that the caller knows to be there with a value of oldSize.
func (c *Collection) Overwrite(name []byte, oldSize int, value []byte) {
	c.members.bytes += int64(len(value) - oldSize)
	c.view.set(c.key(name), value)
}

// Drop is a cheaper Delete, for a member that the caller knows to be there with a value of that size.
func (c *Collection) Drop(name []byte, size int) {
	c.members.count, c.members.bytes = c.members.count-1, c.members.bytes-int64(len(name)+size)
	c.view.delete(c.key(name))
}

// Delete removes a member, and reports whether it was there.
func (c *Collection) Delete(name []byte) (found bool) {
	if found = c.uncount(name); found {
		c.view.delete(c.key(name))
	}
	return found
}

// uncount takes a member out of the totals, if it is there.
func (c *Collection) uncount(name []byte) (found bool) {
	old, found := c.Get(name)
	if found {
		c.Uncount(1, int64(len(name)+len(old)))
	}
	return found
}

// Uncount takes members out of the totals that the store no longer has.
func (c *Collection) Uncount(count, bytes int64) {
	c.members.count, c.members.bytes = c.members.count-count, c.members.bytes-bytes
}

// Scan visits the members from a name on, in order, until visit returns false. Visit
// must not use the View, nor keep what it is given.
func (c *Collection) Scan(from []byte, visit func(name, value []byte) bool) {
	c.view.scan(c.appendKey(nil, from), c.end(), func(key, value []byte) bool {
		name := key[memberPrefixSize:]
		return c.view.Meter.Charge(work.PriceNext+(len(name)+len(value))*work.PriceByteRead) && visit(name, value)
	})
}

// Page is View.Page for a collection whose names each begin with a Hash, big-endian.
// It returns the hash to go on from, or zero at the end.
func (c *Collection) Page(from uint32, count int64, visit func(name, value []byte)) (next uint32) {
	return c.page(c.appendKey(nil, nil), c.end(), from, count, visit)
}

// PageUnder is Page for the names that begin with tag, and then a Hash. Visit gets them without the tag.
func (c *Collection) PageUnder(tag byte, from uint32, count int64, visit func(name, value []byte)) (next uint32) {
	return c.page(c.appendKey(nil, []byte{tag}), c.appendKey(nil, []byte{tag + 1}), from, count, visit)
}

func (c *Collection) page(prefix, end []byte, from uint32, count int64, visit func(name, value []byte)) (next uint32) {
	p := page{view: c.view, prefix: prefix, cursorSize: hashSize, left: count}
	p.visit = func(key, value []byte) { visit(key[len(prefix):], value) }
	return uint32(p.read(uint64(from), 1<<(8*hashSize), end))
}

// Save writes the key's record, with the deadline that it had. Header is whatever else
// the kind keeps about the collection, and is the record's Value from now on.
func (c *Collection) Save(kind Kind, header []byte) {
	if c.members.count == 0 {
		c.Clear()
	}
	c.view.replace(&c.record, kind, header, c.members, c.record.Deadline)
}

// Remove deletes the key, with whatever members it has left.
func (c *Collection) Remove() {
	c.Clear()
	c.view.Remove(c.record)
}

// Clear starts the collection anew, in a time that does not depend on how many members it had.
func (c *Collection) Clear() {
	if c.record.members.generation == c.members.generation {
		c.record.members = c.members
	} else {
		c.view.discardMembers(&Record{position: c.record.position, members: c.members})
	}
	c.members = members{}
}

// names returns a copy of every member's name.
func (c *Collection) names() (names [][]byte) {
	c.Scan(nil, func(name, _ []byte) bool {
		names = append(names, bytes.Clone(name))
		return true
	})
	return names
}
