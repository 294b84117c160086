package cluster

import (
	"fmt"
	"iter"
	"math/bits"
	"strconv"
	"strings"
)

// SlotSet is a set of slots. Its text is a list of slots and runs, such as "0-99,512".
type SlotSet [Slots / 64]uint64

// Has reports whether a slot is in the set. A number that is no slot is not.
func (s *SlotSet) Has(slot int) bool { return uint(slot) < Slots && s[slot/64]>>(slot%64)&1 == 1 }

// Add adds the slots from first to last.
func (s *SlotSet) Add(first, last int) {
	for slot := first; slot <= last; slot++ {
		s[slot/64] |= 1 << (slot % 64)
	}
}

// Len counts the slots.
func (s *SlotSet) Len() int { return s.Shared(s) }

// Shared counts the slots that are in both sets.
func (s *SlotSet) Shared(other *SlotSet) (count int) {
	for i, word := range s {
		count += bits.OnesCount64(word & other[i])
	}
	return count
}

// Runs yields the first and last slot of each run, in order.
func (s *SlotSet) Runs() iter.Seq2[int, int] {
	return func(yield func(first, last int) bool) {
		for first := s.next(0, true); first < Slots; {
			end := s.next(first, false)
			if !yield(first, end-1) {
				return
			}
			first = s.next(end, true)
		}
	}
}

// next returns the first slot from one on that is in the set, or that is not. It returns Slots if there is none.
func (s *SlotSet) next(from int, inSet bool) int {
	for ; from < Slots; from = from/64*64 + 64 {
		word := s[from/64]
		if !inSet {
			word = ^word
		}
		if word >>= from % 64; word != 0 {
			return from + bits.TrailingZeros64(word)
		}
	}
	return Slots
}

func (s *SlotSet) String() string {
	var runs []string
	for first, last := range s.Runs() {
		if first == last {
			runs = append(runs, strconv.Itoa(first))
		} else {
			runs = append(runs, fmt.Sprintf("%d-%d", first, last))
		}
	}
	return strings.Join(runs, ",")
}

// ParseSlots reads the text of a set that is not empty.
func ParseSlots(text string) (*SlotSet, error) {
	set := new(SlotSet)
	for run := range strings.SplitSeq(text, ",") {
		from, to, isRun := strings.Cut(strings.TrimSpace(run), "-")
		if !isRun {
			to = from
		}
		first, errFirst := strconv.ParseUint(from, 10, 64)
		last, errLast := strconv.ParseUint(to, 10, 64)
		if errFirst != nil || errLast != nil || first > last || last >= Slots {
			return nil, fmt.Errorf("%q is neither a slot from 0 to %d nor a run of them, such as 100-199", run, Slots-1)
		}
		set.Add(int(first), int(last))
	}
	return set, nil
}
