package kv

// These commands work on keys of any kind.

func deleteAll(x *execution, args [][]byte) error {
	var count int64
	for _, key := range args[1:] {
		if x.remove(x.load(key)) {
			count++
		}
	}
	return x.integer(count)
}

func deleteIf(x *execution, args [][]byte) error {
	if len(args) != 2 && len(args) != 4 {
		return errArity(args[0])
	}
	chosen, err := parseOptions(args[2:], comparisons)
	if err != nil {
		return err
	}
	return x.removeIf(args[1], chosen[familyCondition])
}

func deleteIfEqual(x *execution, args [][]byte) error {
	return x.removeIf(args[1], choice{option{word: "ifeq"}, args[2]})
}

func (x *execution) removeIf(key []byte, condition choice) error {
	old := x.load(key)
	allowed, err := condition.holds(old)
	if err != nil {
		return err
	}
	return x.boolean(allowed && x.remove(old))
}

func exists(x *execution, args [][]byte) error {
	var count int64
	for _, key := range args[1:] {
		if x.load(key).live {
			count++
		}
	}
	return x.integer(count)
}

func typeOf(x *execution, args [][]byte) error { return x.status(x.load(args[1]).kind.String()) }

// countKeys includes expired keys that the sweep has not reached, as Redis does.
func countKeys(x *execution, _ [][]byte) error { return x.integer(x.state.keys) }

// flush leaves the request IDs, so that a retry cannot run again after it.
func flush(x *execution, args [][]byte) error {
	if len(args) > 2 || len(args) == 2 && !is(args[1], "sync") && !is(args[1], "async") {
		return errSyntax
	}
	for _, space := range [...]byte{spaceAlarm, spaceRemoval, spaceRecord} {
		x.store.DeleteRange([]byte{space}, []byte{space + 1})
	}
	x.state.version++
	x.state.keys, x.state.flushed, x.state.sweep = 0, x.state.version, sweepState{next: never}
	return x.status("OK")
}
