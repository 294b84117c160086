package keyspace

import (
	"bytes"
	"slices"
)

const (
	// A draft builds an index only once it has more changes than this.
	changesBeforeIndex = 32
	// draftBlock is how much a draft allocates at first for small keys and values.
	draftBlock = 16 << 10
	// maxReused is the size of the largest buffer that a draft keeps for the next request.
	maxReused = 128 << 10
)

// Draft holds a request's changes back from the Store under it, so that those of
// a command that fails half way can be undone. A key that is changed many times
// reaches the store once. Reads see the changes. A Draft does not meter anything.
type Draft struct {
	store   Store
	changes []change
	latest  map[string]int // each key's last place in changes, or -1; nil while there are few
	block   []byte
	large   []byte // the first value that was too large for block
}

type change struct {
	key, value []byte
	deleted    bool
	replaces   int // the place of the key's change before this one, or -1
	replaced   bool
}

// find returns the place of the last change to key, or -1.
func (d *Draft) find(key []byte) int {
	if d.latest != nil {
		if i, found := d.latest[string(key)]; found {
			return i
		}
		return -1
	}
	for i := len(d.changes) - 1; i >= 0; i-- {
		if bytes.Equal(d.changes[i].key, key) {
			return i
		}
	}
	return -1
}

// Get is as in Store.
func (d *Draft) Get(key []byte) (value []byte, found bool, err error) {
	if i := d.find(key); i >= 0 {
		return d.changes[i].value, !d.changes[i].deleted, nil
	}
	return d.store.Get(key)
}

// Set is as in Store.
func (d *Draft) Set(key, value []byte) { d.add(change{key: d.keep(key), value: d.keep(value)}) }

// Delete is as in Store.
func (d *Draft) Delete(key []byte) { d.add(change{key: d.keep(key), deleted: true}) }

func (d *Draft) add(c change) {
	if c.replaces = d.find(c.key); c.replaces >= 0 {
		d.changes[c.replaces].replaced = true
	}
	d.changes = append(d.changes, c)
	if d.latest != nil {
		d.latest[string(c.key)] = len(d.changes) - 1
	} else if len(d.changes) > changesBeforeIndex {
		d.latest = make(map[string]int, 4*changesBeforeIndex)
		for i := range d.changes {
			d.latest[string(d.changes[i].key)] = i
		}
	}
}

// keep returns a copy of data that lasts until commit.
func (d *Draft) keep(data []byte) []byte {
	if len(data) > draftBlock/4 {
		if len(d.large) > 0 || len(data) > maxReused {
			return bytes.Clone(data)
		}
		d.large = append(d.large, data...)
		return slices.Clip(d.large)
	}
	if len(data) > cap(d.block)-len(d.block) {
		d.block = make([]byte, 0, min(max(draftBlock, 2*cap(d.block)), maxReused))
	}
	d.block = append(d.block, data...)
	return slices.Clip(d.block[len(d.block)-len(data):])
}

// within returns the last change to each key in a range, in order of key.
func (d *Draft) within(start, end []byte) (found []change) {
	for _, c := range d.changes {
		if !c.replaced && bytes.Compare(c.key, start) >= 0 && bytes.Compare(c.key, end) < 0 {
			found = append(found, c)
		}
	}
	slices.SortFunc(found, func(a, b change) int { return bytes.Compare(a.key, b.key) })
	return found
}

// scan is Store's Scan of a range as it will be after pending, which within returned.
func (d *Draft) scan(start, end []byte, pending []change, visit func(key, value []byte) bool) error {
	more := true
	visitPending := func() {
		more = pending[0].deleted || visit(pending[0].key, pending[0].value)
		pending = pending[1:]
	}
	err := d.store.Scan(start, end, func(key, value []byte) bool {
		for more && len(pending) > 0 && bytes.Compare(pending[0].key, key) < 0 {
			visitPending()
		}
		if more && len(pending) > 0 && bytes.Equal(pending[0].key, key) {
			visitPending()
		} else if more {
			more = visit(key, value)
		}
		return more
	})
	for err == nil && more && len(pending) > 0 {
		visitPending()
	}
	return err
}

// Len counts the changes so far.
func (d *Draft) Len() int { return len(d.changes) }

// GrowthSince returns the bytes that all but the first count changes add to what will reach the store.
func (d *Draft) GrowthSince(count int) (bytes int) {
	for _, c := range d.changes[count:] {
		if c.replaces < 0 {
			bytes += len(c.key) + len(c.value)
		} else {
			bytes += max(0, len(c.value)-len(d.changes[c.replaces].value))
		}
	}
	return bytes
}

// Undo forgets all but the first count changes.
func (d *Draft) Undo(count int) {
	for _, c := range slices.Backward(d.changes[count:]) {
		if c.replaces >= 0 {
			d.changes[c.replaces].replaced = false
		}
		if d.latest != nil {
			d.latest[string(c.key)] = c.replaces
		}
	}
	clear(d.changes[count:])
	d.changes = d.changes[:count]
}

// commit passes the changes on to the store, and leaves the draft empty.
func (d *Draft) commit() {
	for i := range d.changes {
		switch c := &d.changes[i]; {
		case c.replaced:
		case c.deleted:
			d.store.Delete(c.key)
		default:
			d.store.Set(c.key, c.value)
		}
	}
	clear(d.changes)
	d.changes, d.latest, d.block, d.large = d.changes[:0], nil, d.block[:0], d.large[:0]
}
