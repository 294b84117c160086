package kv

// These commands work on keys of any kind.

func deleteAll(x *execution, args [][]byte) error {
	var count int64
	for _, key := range args[1:] {
		if x.Remove(x.Load(key)) {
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
	old := x.Load(key)
	allowed, err := condition.holds(old)
	if err != nil {
		return err
	}
	return x.boolean(allowed && x.Remove(old))
}

func exists(x *execution, args [][]byte) error {
	var count int64
	for _, key := range args[1:] {
		if x.Load(key).Live {
			count++
		}
	}
	return x.integer(count)
}

func typeOf(x *execution, args [][]byte) error { return x.status(x.Load(args[1]).Kind.String()) }

// countKeys includes expired keys that the sweep has not reached, as Redis does.
func countKeys(x *execution, _ [][]byte) error {
	x.beginCovered()
	return x.integer(x.State.Keys)
}

// flush leaves the request IDs, so that a retry cannot run again after it.
func flush(x *execution, args [][]byte) error {
	if len(args) > 2 || len(args) == 2 && !is(args[1], "sync") && !is(args[1], "async") {
		return errSyntax
	}
	x.awaitAllLoans()
	x.Flush()
	x.beginCovered()
	return x.status("OK")
}
