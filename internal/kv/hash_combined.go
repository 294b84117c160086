package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/level"
)

// These commands read or write some fields, and set their TTLs or delete them in the same step.
func init() {
	registerPaged(level.Sixth, []Spec{
		writes("hsetex", -6, hashSetExpiring).givingTTL(withRelativeExpiry),
		writes("hgetex", -5, hashGetExpiring).givingTTL(withRelativeExpiry),
		writes("hgetdel", -5, hashGetDelete).only(Rewrites),
	})
}

const errFieldsGiven replyError = "ERR numfields should be greater than 0 and match the provided number of fields"

// The conditions on fields use the family of GET, which the command lacks.
var hashSetOptions = slices.Concat(expiries, []option{
	{word: "nx", family: familyCondition}, {word: "xx", family: familyCondition},
	{word: "fnx", family: familyGet}, {word: "fxx", family: familyGet},
	{word: "keepttl", family: familyExpiry},
})

// fieldChange is a command's options and fields.
type fieldChange struct {
	chosen   [families]choice
	deadline int64 // if the options give one
	deletes  bool  // that has passed
	fields   [][]byte
}

// parseFieldChange takes a command whose options are followed by "FIELDS count", and so many words for each field.
func (x *execution) parseFieldChange(args [][]byte, allowed []option, words int) (c fieldChange, err error) {
	end := 2 + slices.IndexFunc(args[2:], func(arg []byte) bool { return is(arg, "fields") })
	if end < 2 || end+2 >= len(args) {
		return c, errSyntax
	}
	if c.chosen, err = parseOptions(args[2:end], allowed); err != nil {
		return c, err
	}
	c.fields = args[end+2:]
	if count, _ := parseInteger(args[end+1]); len(c.fields)%words != 0 || count != int64(len(c.fields)/words) {
		return c, errFieldsGiven
	}
	expiry := c.chosen[familyExpiry]
	if !expiry.hasArgument {
		return c, nil
	}
	if c.deadline, err = expiry.form.deadline(args[0], expiry.argument, x); err == nil && (expiry.argument[0] == '-' || x.dateOf(c.deadline) > latestFieldDeadline) {
		err = errExpireTime(args[0])
	}
	if err != nil {
		_, wrongType := x.loadHash(args[1]) // which Valkey finds first
		return c, cmp.Or(wrongType, err)
	}
	c.deletes = expiry.form.deletes(c.deadline, x)
	return c, nil
}

func hashSetExpiring(x *execution, args [][]byte) error {
	c, err := x.parseFieldChange(args, hashSetOptions, 2)
	if err != nil {
		return err
	}
	allowed, _ := c.chosen[familyCondition].holds(x.Load(args[1])) // only a comparison can fail
	h, err := x.loadHash(args[1])
	if err != nil {
		return err
	}
	h.expect(c.fields, 2)
	for i, condition := 0, c.chosen[familyGet].word; i < len(c.fields) && allowed && condition != ""; i += 2 {
		_, found := h.get(c.fields[i])
		allowed = found == (condition == "fxx")
	}
	if !allowed {
		return x.boolean(false)
	}
	if c.deadline != 0 && !c.deletes {
		if h, err = x.asExpiring(h, args[1]); err != nil {
			return err
		}
	}
	changed := !c.deletes
	for pair := range slices.Chunk(c.fields, 2) {
		switch {
		case c.deletes:
			changed = h.delete(pair[0]) || changed
		case c.deadline != 0:
			h.(*expiringHash).put(pair[0], pair[1], c.deadline)
		case c.chosen[familyExpiry].word == "keepttl":
			setKeepingTTL(h, pair[0], pair[1])
		default:
			h.set(pair[0], pair[1])
		}
	}
	if changed {
		h.save()
		x.tellAs(either(c.deletes, "hdel", "hset"))
	}
	return x.boolean(true)
}

func hashGetExpiring(x *execution, args [][]byte) error {
	c, err := x.parseFieldChange(args, getExpireOptions, 1)
	if err != nil {
		return err
	}
	return x.getFieldsThenChange(args[1], c)
}

func hashGetDelete(x *execution, args [][]byte) error {
	c, err := x.parseFieldChange(args, nil, 1)
	if c.deletes = true; err != nil {
		return err
	}
	return x.getFieldsThenChange(args[1], c)
}

func (x *execution) getFieldsThenChange(key []byte, c fieldChange) error {
	h, err := x.loadHash(key)
	if err != nil {
		return err
	}
	h.expect(c.fields, 1)
	x.arrayOf(int64(len(c.fields)))
	changed := false
	for _, name := range c.fields {
		current, _ := ttlOf(h, name)
		value, found := h.get(name)
		if !found {
			x.null()
			continue
		} else if !x.element(value) {
			return errReplySize
		}
		switch {
		case c.deletes:
			h.delete(name)
		case c.deadline != 0 || current != 0 && c.chosen[familyExpiry].word == "persist":
			value = bytes.Clone(value)
			expiring, err := x.asExpiring(h, key)
			if err != nil {
				return err
			}
			h = expiring
			expiring.put(name, value, c.deadline)
		default:
			continue
		}
		changed = true
	}
	if changed {
		h.save()
		x.tellAs(either(c.deletes, "hdel", either(c.deadline != 0, "hexpire", "hpersist")))
	}
	return nil
}
