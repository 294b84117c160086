package history

import (
	"fmt"
	"io/fs"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/files"
)

// Prepare makes a history's folders. Nothing makes them later, so while its volume is away, no file can land under the mount point.
func (d Dir) Prepare() error {
	if err := files.MakeDir(d.CopiesPath()); err != nil {
		return err
	}
	return files.MakeDir(d.path("log"))
}

// Lacks finds the groups that cannot be rewound to a segment, since their copy or some log after it is no longer stored.
// It names a missing file for each. It goes by listings, and so finds no damage inside a file.
func (d Dir) Lacks(tracks map[int]Track, last uint64) (map[int]string, error) {
	copies, err := files.List(d.CopiesPath())
	if err != nil {
		return nil, err
	}
	first := last
	for _, t := range tracks {
		if t.Copy.After != 0 {
			first = min(first, t.Copy.After+1)
		}
	}
	gap, err := d.lastMissing(first, last)
	if err != nil {
		return nil, err
	} else if gap == last { // it has just been saved, so the whole volume is away, and may come back
		return nil, damage{d.SegmentPath(last), fs.ErrNotExist}
	}
	lacking := map[int]string{}
	for group, t := range tracks {
		switch {
		case t.Copy.After == 0:
		case !slices.Contains(copies, fmt.Sprintf(copyName, group, t.Copy.After)):
			lacking[group] = d.CopyPath(group, t.Copy)
		case t.Copy.After < gap:
			lacking[group] = d.SegmentPath(gap)
		}
	}
	return lacking, nil
}

// lastMissing returns the latest of a range of segments that is not stored, or zero.
func (d Dir) lastMissing(first, last uint64) (_ uint64, err error) {
	var names []string
	for sequence := last; sequence >= first; sequence-- {
		if sequence == last || (sequence+1)%segmentsPerDir == 0 {
			if names, err = files.List(d.folderPath(sequence / segmentsPerDir)); err != nil {
				return 0, err
			}
		}
		if _, found := slices.BinarySearch(names, fmt.Sprintf(segmentName, sequence)); !found {
			return sequence, nil
		}
	}
	return 0, nil
}
