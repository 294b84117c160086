package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// A hash of over 128 fields is stored by member. One command sets this many more fields, all to one value.
const paddingFields = 150

func padHash(key, value string) command {
	c := command{"HSET", key}
	for i := range paddingFields {
		c = append(c, fmt.Sprint(i, "p"), value)
	}
	return c
}

// actOnLargeHash makes the bundle's hash large, deletes it and makes it again, so that a field of
// an earlier incarnation would show. It also lists the hash, in transactions that have just changed it too.
func (l *load) actOnLargeHash(o *operation) outcome {
	h, value := o.Key+"h", l.token()
	length, values, ends := command{"HLEN", h}, command{"HVALS", h}, command{"HMGET", h, "0p", "x", fmt.Sprint(paddingFields-1, "p")}
	if rand.N(2) == 0 {
		o.Commands = pick([]command{length}, []command{values}, []command{ends}, []command{length, ends})
		return l.send(l.anyNode(), o)
	}
	pad, remove, set := padHash(h, value), command{"DEL", h}, command{"HSET", h, "x", value}
	o.Commands = pick([]command{pad}, []command{pad, values}, []command{remove}, []command{remove, pad, length},
		[]command{pad, remove, set, values}, []command{set, {"HDEL", h, "y"}, values})
	return l.write(l.anyNode(), o)
}

// hashValues lists the values of the bundle's hash.
func (s *bundleState) hashValues() []string {
	values := []string{s.x, s.y, s.n}
	if s.p != "" {
		values = append(values, slices.Repeat([]string{s.p}, paddingFields)...)
	}
	return slices.DeleteFunc(values, func(value string) bool { return value == "" })
}

// sameReply compares two replies. HVALS promises no order, so it ignores the order of what that lists.
// The command always comes last, and its array is the last to open.
func sameReply(commands []command, a, b string) bool {
	sorted := func(reply string) []string {
		list := max(0, strings.LastIndex(reply, "["))
		return append(slices.Sorted(slices.Values(elementsOf(reply[list:]))), reply[:list])
	}
	return a == b || commands[len(commands)-1][0] == "HVALS" && slices.Equal(sorted(a), sorted(b))
}
