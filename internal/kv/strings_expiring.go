package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

func init() {
	spec := writes("msetex", -4, setAllExpiring).givingTTL(withRelativeExpiry)
	spec.FirstKey, spec.LastKey, spec.Step, spec.Movable, spec.Keys = 0, 0, 0, true, countedPairs
	register(level.Sixth, []Spec{spec})
}

var setAllOptions = slices.Concat(expiries, []option{
	{word: "nx", family: familyCondition}, {word: "xx", family: familyCondition}, {word: "keepttl", family: familyExpiry},
})

func countedPairs(args [][]byte) (pairs [][]byte, step int, err error) {
	count, err := parseAtLeast(1, args[1], replyError("ERR invalid numkeys value or out of range"))
	if err != nil {
		return nil, 0, err
	} else if count > int64(len(args[2:])/2) {
		return nil, 0, errSyntax
	}
	return args[2:][:2*count], 2, nil
}

func setAllExpiring(x *execution, args [][]byte) error {
	pairs, _, err := countedPairs(args)
	if err != nil {
		return err
	}
	chosen, err := parseOptions(args[2+len(pairs):], setAllOptions)
	expiry, deadline := chosen[familyExpiry], int64(0)
	if err == nil && expiry.hasArgument {
		deadline, err = expiry.form.positiveDeadline(args[0], expiry.argument, x)
	}
	if err != nil {
		return err
	}
	for i, condition := 0, chosen[familyCondition]; i < len(pairs) && condition.word != ""; i += 2 {
		if allowed, _ := condition.holds(x.Load(pairs[i])); !allowed { // only a comparison can fail
			return x.boolean(false)
		}
	}
	for pair := range slices.Chunk(pairs, 2) {
		old := x.Load(pair[0])
		if expiry.word == "keepttl" {
			deadline = old.Deadline
		}
		x.Put(old, keyspace.KindString, pair[1], deadline)
	}
	return x.boolean(true)
}
