package storage

import (
	"slices"
	"testing"
)

func TestNeighboursHaveSegmentsOfDifferentLengths(t *testing.T) {
	roster := []string{"a", "b", "c", "d", "e"}
	for _, capacity := range []int64{256 << 20, unlimited} {
		disk := &space{capacity: capacity}
		longest := disk.scaled(maxSegmentBytes, 64)
		var lengths []int64
		for _, node := range roster {
			lengths = append(lengths, segmentBytes(&Options{Roster: roster, Node: node}, disk))
		}
		slices.Sort(lengths)
		if lengths[0] < longest/2 || slices.Max(lengths) > longest {
			t.Errorf("the lengths %v do not fit a disk that allows %d", lengths, longest)
		}
		for i := range lengths[1:] {
			if lengths[i+1]-lengths[i] < longest/20 {
				t.Errorf("two of the lengths %v are too alike", lengths)
			}
		}
	}
}
