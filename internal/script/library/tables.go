package library

import "github.com/tarrow/holdfast/internal/script/sandbox"

func tableLibrary() sandbox.Library {
	return sandbox.Library{
		"concat": concatenate, "insert": insert, "remove": remove, "sort": sortTable, "maxn": highestIndex,
		"foreach": forEach, "foreachi": forEachElement,
		"getn": func(r *run) int { return r.Return(number(r.TableArg(1).Len())) },
	}
}

func concatenate(r *run) int {
	t, separator, joined := r.TableArg(1), "", r.NewBuffer()
	if r.Arg(2) != nothing {
		separator = r.StringArg(2)
	}
	for i, last := r.IntArgOr(3, 1), r.IntArgOr(4, t.Len()); i <= last; i++ {
		element, ok := r.ToString(t.At(r, i))
		if !ok {
			r.Raisef("invalid value (%s) at index %d in table for 'concat'", sandbox.TypeName(t.At(r, i)), i)
		}
		if joined.Add(element); i < last {
			joined.Add(separator)
		}
	}
	return r.Return(joined.Value())
}

func insert(r *run) int {
	t := r.TableArg(1)
	position := t.Len() + 1
	switch r.Count() {
	case 2:
	case 3:
		wanted := r.IntArg(2)
		for ; position > wanted; position-- {
			t.SetAt(r, position, t.At(r, position-1))
		}
		position = wanted
	default:
		r.Raisef("wrong number of arguments to 'insert'")
	}
	t.SetAt(r, position, r.Arg(r.Count()))
	return 0
}

func remove(r *run) int {
	t := r.TableArg(1)
	last := t.Len()
	position := r.IntArgOr(2, last)
	if position < 1 || position > last {
		return 0
	}
	removed := t.At(r, position)
	for ; position < last; position++ {
		t.SetAt(r, position, t.At(r, position+1))
	}
	t.SetAt(r, last, nothing)
	return r.Return(removed)
}

func highestIndex(r *run) int {
	var highest number
	for key := range r.TableArg(1).All(r) {
		if n, isNumber := key.(number); isNumber {
			highest = max(highest, n)
		}
	}
	return r.Return(highest)
}

func forEach(r *run) int {
	t, visit := r.TableArg(1), r.FunctionArg(2)
	for key, element := t.Next(r, nothing); key != nothing; key, element = t.Next(r, key) {
		if result := r.Call(visit, key, element); result != nothing {
			return r.Return(result)
		}
	}
	return 0
}

func forEachElement(r *run) int {
	t, visit := r.TableArg(1), r.FunctionArg(2)
	for i := range t.Len() {
		if result := r.Call(visit, number(i+1), t.At(r, i+1)); result != nothing {
			return r.Return(result)
		}
	}
	return 0
}

func sortTable(r *run) int {
	s := sorter{r, r.TableArg(1), r.Less}
	if r.Arg(2) != nothing {
		order := r.FunctionArg(2)
		s.less = func(a, b value) bool { return sandbox.IsTrue(r.Call(order, a, b)) }
	}
	s.sort(1, s.table.Len())
	return 0
}

// sorter is a quicksort that picks its pivots as Lua's does, so that equal elements end up in the same
// order as in Redis. Go's own sort would not do: the comparisons that it makes may change with Go.
type sorter struct {
	run   *run
	table *table
	less  func(a, b value) bool
}

func (s sorter) at(i int) value { return s.table.At(s.run, i) }

func (s sorter) swap(i, j int) {
	a, b := s.at(i), s.at(j)
	s.table.SetAt(s.run, i, b)
	s.table.SetAt(s.run, j, a)
}

// order puts two elements in order, and reports whether they were not.
func (s sorter) order(i, j int) (swapped bool) {
	if swapped = s.less(s.at(j), s.at(i)); swapped {
		s.swap(i, j)
	}
	return swapped
}

func (s sorter) sort(low, high int) {
	for low < high {
		middle := (low + high) / 2
		if s.order(low, high); high-low == 1 {
			return
		}
		if !s.order(low, middle) {
			s.order(middle, high)
		}
		if high-low == 2 {
			return
		}
		// Only the smaller part is sorted by recursion, which bounds its depth.
		if pivot := s.partition(low, middle, high); pivot-low < high-pivot {
			s.sort(low, pivot-1)
			low = pivot + 1
		} else {
			s.sort(pivot+1, high)
			high = pivot - 1
		}
	}
}

// partition returns the place where the middle element belongs, having put it there.
func (s sorter) partition(low, middle, high int) int {
	pivot := s.at(middle)
	s.swap(middle, high-1)
	for i, j := low, high-1; ; s.swap(i, j) {
		for i++; s.less(s.at(i), pivot); i++ {
			s.checkWithin(i <= high)
		}
		for j--; s.less(pivot, s.at(j)); j-- {
			s.checkWithin(j >= low)
		}
		if j < i {
			s.swap(high-1, i)
			return i
		}
	}
}

func (s sorter) checkWithin(within bool) {
	if !within {
		s.run.Raisef("invalid order function for sorting")
	}
}
