package kv

import "slices"

// GivesTTL reports whether the request may give a key a deadline that counts from now. It may
// say so of one that does not.
func (r *Request) GivesTTL() bool {
	if !r.Write {
		return false
	}
	for c := range commandsIn(r.Body) {
		if spec := c.spec(); spec != nil && spec.givesTTL != nil && spec.givesTTL(c.args(nil)) {
			return true
		}
	}
	return false
}

func always([][]byte) bool { return true }

func withRelativeExpiry(args [][]byte) bool {
	return slices.ContainsFunc(args, func(option []byte) bool { return is(option, "ex") || is(option, "px") })
}
