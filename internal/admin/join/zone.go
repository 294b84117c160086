package join

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/tarrow/holdfast/internal/cluster"
)

// checkZone refuses a new zone whose name looks like a slip for that of another. The groups would count
// the two apart, and could then give one real zone a majority.
func checkZone(zone string, nodes cluster.Nodes) error {
	if slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Zone == zone && !n.Retired }) {
		return nil
	}
	for _, n := range nodes {
		if !n.Retired && isSlip(strings.ToLower(zone), strings.ToLower(n.Zone)) {
			return fmt.Errorf("the cluster has no zone %q, but has %q; correct --zone, or give --new-zone if they are two zones", zone, n.Zone)
		}
	}
	return nil
}

// isSlip reports whether two names differ by one character at most, or by a swap of two. The names of a series do
// not count: they differ in a digit, or in the last letter of a word.
func isSlip(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	endsWord := true
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		endsWord = !unicode.IsLetter(rune(a[len(a)-1]))
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	isNot := func(is func(rune) bool) func(rune) bool { return func(r rune) bool { return !is(r) } }
	switch {
	case a+b != "" && !strings.ContainsFunc(a+b, isNot(unicode.IsDigit)):
		return false
	case len(a) == 1 && len(b) == 1:
		return !endsWord || strings.ContainsFunc(a+b, isNot(unicode.IsLetter))
	case len(a) == 2 && len(b) == 2:
		return a[0] == b[1] && a[1] == b[0]
	}
	return len(a+b) <= 1
}
