package sandbox

import "strings"

// These helpers convert the bounds of a numeric loop, which the virtual machine would not.

func (r *Run) toBound(v Value, role string) Value {
	n, ok := r.ToNumber(v)
	if !ok {
		r.fault("'for' %s must be a number", role)
	}
	return Number(n)
}

func loopBound(r *Run) int { return r.Return(r.toBound(r.Arg(1), r.Arg(2).String())) }

// loopBounds takes several bounds and then their roles, with commas. It returns the first. No code of the script's
// own runs before the loop has fetched the others.
func loopBounds(r *Run) int {
	r.bounds = make([]Value, 0, r.Count()-1)
	for role := range strings.SplitSeq(r.Arg(r.Count()).String(), ",") {
		r.bounds = append(r.bounds, r.toBound(r.Arg(len(r.bounds)+1), role))
	}
	return nextLoopBound(r)
}

func nextLoopBound(r *Run) int {
	next := r.bounds[0]
	r.bounds = r.bounds[1:]
	return r.Return(next)
}
