package kv

import (
	"github.com/tarrow/holdfast/internal/level"
)

func init() {
	registerPaged(level.Fourth, []Spec{
		writes("hexpire", -6, expireFields(inSeconds)).givingTTL(always),
		writes("hpexpire", -6, expireFields(inMilliseconds)).givingTTL(always),
		writes("hexpireat", -6, expireFields(atSecond)),
		writes("hpexpireat", -6, expireFields(atMillisecond)),
		reads("httl", -5, readHash(fieldsTimeToLive(inSeconds))),
		reads("hpttl", -5, readHash(fieldsTimeToLive(inMilliseconds))),
		reads("hexpiretime", -5, readHash(fieldsTimeToLive(atSecond))),
		reads("hpexpiretime", -5, readHash(fieldsTimeToLive(atMillisecond))),
		writes("hpersist", -5, readHash(persistFields)).only(Rewrites),
	})
}

// These commands answer with one of these for each field, unless with a time.
const (
	fieldAbsent = iota - 2
	fieldPersistent
	fieldLeft
	fieldChanged
	fieldDeleted
)

// latestFieldDeadline is Redis's.
const latestFieldDeadline = 1<<46 - 1

const errFieldCount replyError = "ERR Number of fields must be a positive integer"

// parseFields takes "FIELDS count name ...", and the error for a count that is not positive.
func parseFields(args [][]byte, errCount error) (names [][]byte, err error) {
	if !is(args[0], "fields") {
		return nil, replyError("ERR Mandatory argument FIELDS is missing or not at the right position")
	}
	count, err := parseAtLeast(1, args[1], errCount)
	if err == nil && count != int64(len(args[2:])) {
		err = replyError("ERR The `numfields` parameter must match the number of arguments")
	}
	return args[2:], err
}

// fieldTTLs is the arguments of HEXPIRE and its like.
type fieldTTLs struct {
	expireConditions
	deadline int64
	names    [][]byte
}

func (x *execution) parseFieldTTLs(form timeForm, args [][]byte) (l fieldTTLs, err error) {
	if n, _ := parseInteger(args[2]); n < 0 {
		return l, replyError("ERR invalid expire time, must be >= 0")
	}
	if l.deadline, err = form.deadline(args[0], args[2], x); err != nil {
		return l, err
	} else if x.dateOf(l.deadline) > latestFieldDeadline {
		return l, errExpireTime(args[0])
	}
	if l.expireConditions, err = parseExpireConditions(args[3:4]); err == nil {
		args = args[1:]
	}
	l.names, err = parseFields(args[3:], replyError("ERR Parameter `numFields` should be greater than 0"))
	return l, err
}

func expireFields(form timeForm) handler {
	return func(x *execution, args [][]byte) error {
		h, err := x.loadHash(args[1])
		if err != nil {
			return err
		}
		l, err := x.parseFieldTTLs(form, args)
		if err != nil {
			return err
		}
		changed := false
		x.arrayOf(int64(len(l.names)))
		for _, name := range l.names {
			switch current, found := ttlOf(h, name); {
			case !found:
				x.integer(fieldAbsent)
			case !l.allow(current, l.deadline, x):
				x.integer(fieldLeft)
			case form.deletes(l.deadline, x):
				changed = h.delete(name)
				x.integer(fieldDeleted)
			default:
				expiring, err := x.asExpiring(h, args[1])
				if err != nil {
					return err
				}
				value, _ := expiring.get(name)
				expiring.put(name, value, l.deadline)
				h, changed = expiring, true
				x.integer(fieldChanged)
			}
		}
		if changed {
			h.save()
			x.tellAs(either(form.deletes(l.deadline, x), "hdel", "hexpire"))
		}
		return nil
	}
}

func fieldsTimeToLive(form timeForm) func(*execution, hash, [][]byte) error {
	return func(x *execution, h hash, args [][]byte) error {
		return x.forEachTTL(h, args, func(_ []byte, deadline int64) int64 {
			return (form.express(deadline, x) + form.unit - 1) / form.unit
		})
	}
}

func persistFields(x *execution, h hash, args [][]byte) error {
	changed := false
	err := x.forEachTTL(h, args, func(name []byte, _ int64) int64 {
		value, _ := h.get(name)
		h.set(name, value)
		changed = true
		return fieldChanged
	})
	if changed {
		h.save()
	}
	return err
}

// forEachTTL replies for each field that the arguments name, and calls answer for those that have a TTL.
func (x *execution) forEachTTL(h hash, args [][]byte, answer func(name []byte, deadline int64) int64) error {
	names, err := parseFields(args, errFieldCount)
	if err != nil {
		return err
	}
	x.arrayOf(int64(len(names)))
	for _, name := range names {
		switch deadline, found := ttlOf(h, name); {
		case !found:
			x.integer(fieldAbsent)
		case deadline == 0:
			x.integer(fieldPersistent)
		default:
			x.integer(answer(name, deadline))
		}
	}
	return nil
}
