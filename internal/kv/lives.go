package kv

import (
	"encoding/binary"
	"slices"
)

// GivesLife reports whether the request may give a key a deadline that counts from now. It may
// say so of one that does not.
func (r *Request) GivesLife() bool { return r.Write && givesLife(r.Body) }

func givesLife(body []byte) bool {
	size, n := binary.Uvarint(body)
	if n <= 0 || size > uint64(len(body)-n) {
		return false
	}
	name, rest := body[n:n+int(size)], body[n+int(size):]
	anyArgument := func(test func([]byte) bool) bool {
		var few [8][]byte
		args, _ := splitItems(few[:0], rest)
		return slices.ContainsFunc(args, test)
	}
	switch string(name) {
	case batchName:
		return anyArgument(func(encoded []byte) bool {
			part, _ := DecodeRequest(encoded)
			return part.GivesLife()
		})
	case execName:
		return anyArgument(givesLife)
	case "set", "getex":
		return anyArgument(func(option []byte) bool { return is(option, "ex") || is(option, "px") })
	case "setex", "psetex", "expire", "pexpire":
		return true
	}
	return false
}
