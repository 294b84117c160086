package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// hash is a hash while a command works on it, however it is stored. A value that it
// returns is valid until the next call.
type hash interface {
	// expect may be told that every step-th of args is a name that will be looked up.
	expect(args [][]byte, step int)
	get(name []byte) (value []byte, found bool)
	set(name, value []byte) (added bool)
	delete(name []byte) (found bool)
	// save must follow any change. It removes the key if no field is left.
	save()

	// These three are for a hash that the command has not changed.
	length() int64
	each(visit func(name, value []byte)) error
	page(cursor uint32, count int64, visit func(name, value []byte)) (next uint32)
}

func (x *execution) loadHash(key []byte) (hash, error) {
	r, err := x.loadAs(keyspace.KindHash, key)
	switch {
	case r.Kind == keyspace.KindExpiringHash && !x.isGuarded:
		return nil, errNeedsGuard
	case r.Kind == keyspace.KindExpiringHash:
		return x.openExpiringHash(r), nil
	case err != nil:
		return nil, err
	case r.HasMembers():
		return &largeHash{x, x.Collection(r)}, nil
	}
	x.hash.unpack(x, r)
	return &x.hash, nil
}

func hashSet(x *execution, args [][]byte) error {
	if len(args)%2 != 0 {
		return errArity(args[0])
	}
	h, err := x.loadHash(args[1])
	if err != nil {
		return err
	}
	h.expect(args[2:], 2)
	var added int64
	for i := 2; i < len(args); i += 2 {
		if h.set(args[i], args[i+1]) {
			added++
		}
	}
	if string(args[0]) == "hmset" {
		x.status("OK")
	} else {
		x.integer(added)
	}
	h.save()
	return nil
}

func hashSetIfAbsent(x *execution, args [][]byte) error {
	h, err := x.loadHash(args[1])
	if err != nil {
		return err
	}
	if _, found := h.get(args[2]); found {
		return x.boolean(false)
	}
	h.set(args[2], args[3])
	x.boolean(true)
	h.save()
	return nil
}

func hashDelete(x *execution, args [][]byte) error {
	h, err := x.loadHash(args[1])
	if err != nil {
		return err
	}
	h.expect(args[2:], 1)
	var deleted int64
	for _, name := range args[2:] {
		if h.delete(name) {
			deleted++
		}
	}
	x.integer(deleted)
	if deleted == 0 {
		return nil
	}
	h.save()
	return nil
}

func hashIncrement(x *execution, args [][]byte) error {
	step, ok := parseInteger(args[3])
	if !ok {
		return errNotInteger
	}
	h, err := x.loadHash(args[1])
	if err != nil {
		return err
	}
	value, found := h.get(args[2])
	sum, err := addInteger(value, found, step, replyError("ERR hash value is not an integer"))
	if err != nil {
		return err
	}
	setKeepingTTL(h, args[2], x.formatInteger(sum))
	x.integer(sum)
	h.save()
	return nil
}

func hashIncrementFloat(x *execution, args [][]byte) error {
	step, ok := x.parseFloat(args[3])
	if !ok {
		return errNotFloat
	}
	if step.IsInf() {
		return replyError("ERR value is NaN or Infinity")
	}
	h, err := x.loadHash(args[1])
	if err != nil {
		return err
	}
	value, found := h.get(args[2])
	sum, err := x.addFloat(value, found, step, replyError("ERR hash value is not a float"))
	if err != nil {
		return err
	}
	setKeepingTTL(h, args[2], sum)
	x.bulk(sum)
	h.save()
	return nil
}

// readHash makes a command from a function that answers it, given the hash and
// the arguments after the key.
func readHash(answer func(x *execution, h hash, names [][]byte) error) handler {
	return func(x *execution, args [][]byte) error {
		h, err := x.loadHash(args[1])
		if err != nil {
			return err
		}
		return answer(x, h, args[2:])
	}
}

func hashGet(x *execution, h hash, names [][]byte) error { return x.bulkOrNull(h.get(names[0])) }

func hashGetMany(x *execution, h hash, names [][]byte) error {
	h.expect(names, 1)
	x.reply = resp.AppendArray(x.reply, len(names))
	for _, name := range names {
		x.bulkOrNull(h.get(name))
	}
	return nil
}

func hashGetAll(x *execution, h hash, _ [][]byte) error {
	return listFields(x, h, resp.AppendMap, func(name, value []byte) {
		x.bulk(name)
		x.bulk(value)
	})
}

func hashNames(x *execution, h hash, _ [][]byte) error {
	return listFields(x, h, resp.AppendArray, func(name, _ []byte) { x.bulk(name) })
}

func hashValues(x *execution, h hash, _ [][]byte) error {
	return listFields(x, h, resp.AppendArray, func(_, value []byte) { x.bulk(value) })
}

// listFields replies with a header, and then with what send makes of each field. The header counts the fields
// that were sent, since the salvage of level 3 left some hashes with fewer than their records say. Below level 4
// an entry of the log must keep the record's count, as that release does, and resp turns its reply into an error.
func listFields(x *execution, h hash, appendHeader func([]byte, int) []byte, send func(name, value []byte)) error {
	start, announced, sent := len(x.reply), int(h.length()), 0
	x.reply = appendHeader(x.reply, announced)
	end := len(x.reply)
	err := h.each(func(name, value []byte) {
		send(name, value)
		sent++
	})
	if sent != announced && (!x.Logged || x.machine.level >= level.Fourth) {
		x.reply = slices.Replace(x.reply, start, end, appendHeader(nil, sent)...)
	}
	return err
}

func hashLength(x *execution, h hash, _ [][]byte) error { return x.integer(h.length()) }

func hashExists(x *execution, h hash, names [][]byte) error {
	_, found := h.get(names[0])
	return x.boolean(found)
}

func hashValueLength(x *execution, h hash, names [][]byte) error {
	value, _ := h.get(names[0])
	return x.integer(int64(len(value)))
}
