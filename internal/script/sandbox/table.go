package sandbox

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// Table is a Lua table. It is traversed in order of index, and then in order of insertion.
// Its methods take the run that pays.
type Table struct {
	// array holds the keys from 1 on, and does not end in nil. The next key is never in entries.
	array   []Value
	entries []entry
	index   map[Value]int // each key's place in entries; nil while there are few
	removed int           // of entries
	meta    *Table
	frozen  bool
}

// entry keeps its key when its value is removed, so that a traversal can go on from it.
type entry struct{ key, value Value }

const entriesBeforeIndex = 8

func (*Table) String() string { return "table" }

// Type hides the table from the virtual machine, which so asks metamethods for all that it does to one.
func (*Table) Type() lua.LValueType { return lua.LTUserData }

// NewTable returns an empty table.
func (r *Run) NewTable() *Table {
	r.Charge(priceTable)
	return &Table{}
}

// NewList returns a table of values, which may include nil. It keeps the slice.
func (r *Run) NewList(values []Value) *Table {
	r.Charge(priceTable + len(values)*priceElement)
	t := &Table{array: values}
	t.trim()
	return t
}

// Len is the length operator.
func (t *Table) Len() int { return len(t.array) }

// Metatable returns the table's metatable, or nil.
func (t *Table) Metatable() *Table { return t.meta }

// SetMetatable sets or, given nil, removes the metatable.
func (t *Table) SetMetatable(r *Run, meta *Table) {
	t.checkWritable(r)
	t.meta = meta
}

const readOnly = "Attempt to modify a readonly table"

func (t *Table) checkWritable(r *Run) {
	if t.frozen {
		r.fault(readOnly)
	}
}

// position returns a key as a position in an array, or else zero.
func position(key Value) int {
	if n, is := key.(Number); is && n >= 1 && n < 1<<31 && Number(int(n)) == n {
		return int(n)
	}
	return 0
}

func priceOfKey(key Value) int {
	text, _ := key.(String)
	return priceLookup + len(text)/bytesPerUnit
}

// find returns a key's place in entries, or -1.
func (t *Table) find(r *Run, key Value) int {
	r.Charge(priceOfKey(key))
	if t.index == nil {
		return slices.IndexFunc(t.entries, func(e entry) bool { return e.key == key })
	}
	r.Charge(2 * priceLookup)
	if i, found := t.index[key]; found {
		return i
	}
	return -1
}

// Get is rawget.
func (t *Table) Get(r *Run, key Value) Value {
	if i := position(key); i > 0 && i <= len(t.array) {
		return t.array[i-1]
	}
	if i := t.find(r, key); i >= 0 {
		return t.entries[i].value
	}
	return Nil
}

// At is Get for an index.
func (t *Table) At(r *Run, i int) Value {
	if r.Charge(PriceValue); i > 0 && i <= len(t.array) {
		return t.array[i-1]
	}
	return t.Get(r, Number(i))
}

// SetAt is Set for an index.
func (t *Table) SetAt(r *Run, i int, value Value) {
	r.Charge(2 * PriceValue)
	t.Set(r, Number(i), value)
}

// Set is rawset.
func (t *Table) Set(r *Run, key, value Value) {
	t.checkWritable(r)
	switch i := position(key); {
	case i > 0 && i <= len(t.array):
		t.array[i-1] = value
		t.trim()
	case i == len(t.array)+1:
		t.extend(r, value)
	default:
		t.setEntry(r, key, value)
	}
}

func (t *Table) trim() {
	for len(t.array) > 0 && t.array[len(t.array)-1] == Nil {
		t.array = t.array[:len(t.array)-1]
	}
}

// extend appends a value to the array, and then the entries that follow on from it.
func (t *Table) extend(r *Run, value Value) {
	for value != Nil {
		r.Charge(priceElement)
		t.array = append(t.array, value)
		value = t.takeEntry(r, len(t.array)+1)
	}
}

// takeEntry removes the entry of an index, key and all, since a traversal must find that in the array alone.
func (t *Table) takeEntry(r *Run, index int) (value Value) {
	if len(t.entries) == 0 {
		return Nil
	}
	i := t.find(r, Number(index))
	if i < 0 {
		return Nil
	}
	if value = t.entries[i].value; value != Nil {
		t.removed++
	}
	delete(t.index, t.entries[i].key)
	t.entries[i] = entry{nil, Nil}
	return value
}

// adopt gives an array to a table that has only entries. It takes the place of any with the same keys.
func (t *Table) adopt(r *Run, array []Value) {
	for i := range array {
		t.takeEntry(r, i+1)
	}
	t.array = array
	t.trim()
	t.extend(r, t.takeEntry(r, len(t.array)+1))
}

func (t *Table) setEntry(r *Run, key, value Value) {
	if n, is := key.(Number); is && n != n {
		r.fault("table index is NaN")
	} else if key == Nil {
		r.fault("table index is nil")
	}
	if i := t.find(r, key); i >= 0 {
		if old := t.entries[i].value; old == Nil && value != Nil {
			t.removed--
		} else if old != Nil && value == Nil {
			t.removed++
		}
		t.entries[i].value = value
		return
	}
	if value == Nil {
		return
	}
	r.Charge(priceEntry + 4*priceOfKey(key)) // a map hashes its keys again as it grows
	if t.removed > len(t.entries)/2 {
		t.entries, t.index, t.removed = slices.DeleteFunc(t.entries, func(e entry) bool { return e.value == Nil }), nil, 0
	}
	if t.entries = append(t.entries, entry{key, value}); t.index != nil {
		t.index[key] = len(t.entries) - 1
	} else if len(t.entries) > entriesBeforeIndex {
		t.buildIndex(r)
	}
}

func (t *Table) buildIndex(r *Run) {
	t.index = make(map[Value]int, len(t.entries))
	for i, e := range t.entries {
		if r.Charge(priceElement + priceOfKey(e.key)); e.key != nil {
			t.index[e.key] = i
		}
	}
}

// Next is Lua's next. It returns Nil at the end.
func (t *Table) Next(r *Run, key Value) (Value, Value) {
	from := position(key) // through the array, and then through the entries
	if key != Nil && (from == 0 || from > len(t.array)) {
		i := t.find(r, key)
		if i < 0 && from == 0 {
			r.fault("invalid key to 'next'")
		}
		from = len(t.array) + i + 1 // if it was not found, the array has been trimmed since
	}
	for ; from < len(t.array); from++ {
		if r.Charge(PriceValue); t.array[from] != Nil {
			return Number(from + 1), t.array[from]
		}
	}
	for _, e := range t.entries[from-len(t.array):] {
		if r.Charge(PriceValue); e.value != Nil {
			return e.key, e.value
		}
	}
	return Nil, Nil
}

// All yields each key and its value. The table must not change meanwhile.
func (t *Table) All(r *Run) func(yield func(key, value Value) bool) {
	return func(yield func(key, value Value) bool) {
		r.Charge((len(t.array) + len(t.entries)) * 2 * PriceValue)
		for i, value := range t.array {
			if value != Nil && !yield(Number(i+1), value) {
				return
			}
		}
		for _, e := range t.entries {
			if e.value != Nil && !yield(e.key, e.value) {
				return
			}
		}
	}
}
