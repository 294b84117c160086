package importer

import (
	"errors"
	"math"
	"strconv"
)

// The types of keys in an RDB file.
const (
	typeString             = 0
	typeList               = 1
	typeSet                = 2
	typeSortedTexts        = 3
	typeHash               = 4
	typeSorted             = 5
	typeModule             = 7
	typeListZiplist        = 10
	typeIntset             = 11
	typeSortedZiplist      = 12
	typeHashZiplist        = 13
	typeListOfZiplists     = 14
	typeStream1            = 15
	typeHashListpack       = 16
	typeSortedListpack     = 17
	typeListOfListpacks    = 18
	typeStream2            = 19
	typeSetListpack        = 20
	typeStream3            = 21
	typeValkeyMortalHash   = 22
	typeMortalHash         = 24
	typeMortalHashListpack = 25
	typeStream4            = 26
	typeStream5            = 27
	typeArray              = 28
)

// readKey reads the rest of a key's record, after its type.
func (f *rdbReader) readKey(kind byte, checkOnly bool) (string, *value) {
	v := f.value
	if checkOnly {
		v.flaw = "it was only checked"
	}
	// The two servers number their later types differently.
	if shared := kind <= typeStream3; kind > typeArray || !shared && f.valkey != (kind == typeValkeyMortalHash) {
		f.fail(errUnknownRecord)
	}
	key, fits := f.textUpTo(maxPacked)
	if !fits {
		f.fail(errors.New("its name is over 64 MiB"))
	}
	switch kind {
	case typeString:
		v.kind = "string"
		f.add(item{text: f.element()})
	case typeList, typeListZiplist, typeListOfZiplists, typeListOfListpacks:
		v.kind = "list"
		f.readList(kind)
	case typeSet, typeIntset, typeSetListpack:
		v.kind = "set"
		f.readSet(kind)
	case typeSortedTexts, typeSorted, typeSortedZiplist, typeSortedListpack:
		v.kind = "zset"
		f.readSorted(kind)
	case typeHash, typeHashZiplist, typeHashListpack, typeValkeyMortalHash, typeMortalHash, typeMortalHashListpack:
		v.kind = "hash"
		f.readHash(kind)
	case typeStream1, typeStream2, typeStream3, typeStream4, typeStream5:
		v.kind = "stream"
		f.readStream(kind)
	case typeModule:
		v.kind = f.skipModule()
	case typeArray:
		v.kind = "array"
		f.skipArray()
	default:
		f.fail(errUnknownRecord)
	}
	if emptied := v.kind == "hash" && v.items.count == 0 && v.flaw == ""; !checkOnly && (emptied || f.expired(v.deadline)) {
		v.discard()
	}
	f.value = new(value)
	return key, v
}

func (f *rdbReader) add(i item) {
	if !f.expired(i.deadline) {
		f.value.add(i, f.spillDir)
	}
}

func (f *rdbReader) expired(deadline int64) bool { return deadline != 0 && deadline < f.longAgo }

func (f *rdbReader) element() string {
	text, fits := f.textUpTo(maxElement)
	if !fits {
		f.value.flaw = tooLong
	}
	return text
}

// addPacked takes items that each have width cells: a name, then a text, then a deadline.
func (f *rdbReader) addPacked(p *pack, width int) {
	for p.more() {
		switch {
		case f.value.kind == "list":
			f.add(item{text: p.next()})
		case f.value.kind == "zset":
			f.add(item{name: p.next(), text: respell(p.next())})
		case width == 1:
			f.add(item{name: p.next()})
		case width == 2:
			f.add(item{name: p.next(), text: p.next()})
		default:
			f.add(item{p.next(), p.next(), f.integer(p.next())})
		}
	}
}

func (f *rdbReader) integer(cell string) int64 {
	n, err := strconv.ParseInt(cell, 10, 64)
	if err != nil {
		f.fail(errors.New("a number is missing"))
	}
	return n
}

func (f *rdbReader) readList(kind byte) {
	const plainNode = 1
	if kind == typeListZiplist {
		f.addPacked(f.ziplist(), 1)
		return
	}
	for range f.counted {
		switch {
		case kind == typeListOfZiplists:
			f.addPacked(f.ziplist(), 1)
		case kind == typeList || f.length() == plainNode:
			f.add(item{text: f.element()})
		default:
			f.addPacked(f.listpack(), 1)
		}
	}
}

func (f *rdbReader) readSet(kind byte) {
	switch kind {
	case typeIntset:
		f.addPacked(f.intset(), 1)
	case typeSetListpack:
		f.addPacked(f.listpack(), 1)
	default:
		for range f.counted {
			f.add(item{name: f.element()})
		}
	}
}

func (f *rdbReader) readSorted(kind byte) {
	switch kind {
	case typeSortedZiplist:
		f.addPacked(f.ziplist(), 2)
	case typeSortedListpack:
		f.addPacked(f.listpack(), 2)
	default:
		for range f.counted {
			f.add(item{name: f.element(), text: f.score(kind)})
		}
	}
}

func (f *rdbReader) score(kind byte) string {
	if kind == typeSorted {
		return scoreText(math.Float64frombits(f.fixed(8)))
	}
	switch size := f.fixed(1); size {
	case 254:
		return scoreText(math.Inf(1))
	case 255:
		return scoreText(math.Inf(-1))
	default:
		return respell(f.raw(size))
	}
}

func (f *rdbReader) readHash(kind byte) {
	switch kind {
	case typeHashZiplist:
		f.addPacked(f.ziplist(), 2)
	case typeHashListpack:
		f.addPacked(f.listpack(), 2)
	case typeMortalHashListpack:
		f.skip(8) // the earliest deadline
		f.addPacked(f.listpack(), 3)
	case typeHash:
		for range f.counted {
			f.add(item{name: f.element(), text: f.element()})
		}
	case typeValkeyMortalHash:
		for range f.counted {
			f.add(item{f.element(), f.element(), max(int64(f.fixed(8)), 0)})
		}
	case typeMortalHash:
		earliest := f.fixed(8)
		for range f.counted {
			deadline := f.length()
			if deadline != 0 {
				deadline += earliest - 1
			}
			f.add(item{f.element(), f.element(), int64(deadline)})
		}
	}
}

// skipModule passes over a module's data, and gives the name of its type.
func (f *rdbReader) skipModule() string {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	id, name := f.length(), make([]byte, 9)
	for i := range name {
		name[i] = letters[id>>(58-6*i)&63]
	}
	f.skipModuleValues()
	return string(name)
}

// skipKeyMetadata passes over what modules keep with the next key, which therefore cannot be copied whole.
func (f *rdbReader) skipKeyMetadata() {
	for range f.counted {
		f.skip(4) // its class
		f.skipModuleValues()
	}
	f.value.flaw = "a module keeps data of its own with it"
}

func (f *rdbReader) skipModuleValues() {
	const end, signed, unsigned, float, double, text = 0, 1, 2, 3, 4, 5
	for {
		switch f.length() {
		case end:
			return
		case signed, unsigned:
			f.length()
		case float:
			f.skip(4)
		case double:
			f.skip(8)
		case text:
			f.textUpTo(0)
		default:
			f.fail(errors.New("a module's data has an unknown form"))
		}
	}
}

func (f *rdbReader) skipArray() {
	const integer, float = 1, 2
	count := f.length()
	if hasCursor := f.length(); hasCursor != 0 {
		f.length()
	}
	for ; count > 0 && f.err == nil; count-- {
		f.length() // the index
		if tag := f.length(); tag == integer || tag == float {
			f.skip(8)
		} else {
			f.textUpTo(0)
		}
	}
}
