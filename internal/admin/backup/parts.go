package backup

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

// part is one file of a backup: a group at one moment.
type part struct {
	contents
	group int
	// edition tells a group's files apart. See editionIn.
	edition int
	// slots are those that a restore takes from this file. It may hold others, whole or half copied.
	slots cluster.SlotSet
	// moved says that the file has a record of moves, which a restored group must not have.
	moved bool
	// claims are what the file says of slots. The manifest does not keep them.
	claims []cluster.SlotRange
	// mended is the epoch of the last mend that the file's group took part in. Nor does it keep that.
	mended uint64
}

func groupPath(dir string, group int) string { return (&part{group: group}).path(dir) }

func (p *part) path(dir string) string {
	if p.edition == 0 {
		return files.Join(dir, fmt.Sprintf("group-%05d.snapshot", p.group))
	}
	return files.Join(dir, fmt.Sprintf("group-%05d-%d.snapshot", p.group, p.edition))
}

// editionIn numbers a file that is about to be written, after some earlier ones of its group. In object storage no name
// is used twice, since a request of a command that has given up, or was killed, may still arrive at any time.
func editionIn(dir string, earlier int) int {
	if files.IsRemote(dir) {
		return 1 + rand.N(math.MaxInt32)
	}
	return earlier
}

// saveSnapshot makes the part's file, and then reads it back, since no sender has vouched for it.
// It returns the file's record of ownership, which may be nil.
func (p *part) saveSnapshot(dir string, write func(io.Writer) error) (record *kv.Ownership, err error) {
	if p.contents, err = saveWritten(p.path(dir), write); err != nil {
		return nil, err
	}
	err = verify(p.path(dir), p.contents, func(file io.Reader) (err error) {
		record, err = storage.CheckSnapshot(file, cluster.GroupID(p.group))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s was written, but cannot be read back: %w", p.path(dir), err)
	}
	return record, nil
}

// describe takes the file's record of ownership, which may be nil, and gives the part all the slots that the group served.
func (p *part) describe(record *kv.Ownership, foundedGroups int) {
	if p.moved = record != nil; record == nil {
		record = kv.FirstOwnership(cluster.GroupID(p.group), foundedGroups)
	}
	p.claims, p.mended, p.slots = record.Claims, record.Mended, cluster.SlotSet{}
	for _, served := range record.Served() {
		p.slots.Add(served.First, served.Last)
	}
}

// slotsAtBirth returns those of each group of a new cluster.
func slotsAtBirth(groups int) []cluster.SlotSet {
	sets := make([]cluster.SlotSet, groups)
	for _, r := range (&cluster.Config{Groups: groups}).FirstSlots().Ranges() {
		sets[r.Group].Add(r.First, r.Last)
	}
	return sets
}

// assignSlots gives each slot to one part at most, and returns the slots that none can have.
//
// Any file whose group served a slot will do: it was copied after the backup began, and a group that
// serves a slot has all its earlier writes. Of several, the latest owner's is the newest, unless that has the slot
// from a restore since the backup began. So a file of an earlier era comes first, and begunAt is the era of that beginning.
func assignSlots(parts []*part, begunAt uint64) (missing []int) {
	eraOf := func(epoch uint64) uint64 { return max(begunAt, epoch/epochsPerRevision) }
	holders, epochs := make([]*part, cluster.Slots), make([]uint64, cluster.Slots)
	for _, p := range parts {
		p.slots = cluster.SlotSet{}
		for _, claim := range p.claims {
			for slot := claim.First; slot <= claim.Last && int(claim.Group) == p.group; slot++ {
				if holders[slot] == nil || cmp.Or(cmp.Compare(eraOf(epochs[slot]), eraOf(claim.Epoch)), cmp.Compare(claim.Epoch, epochs[slot])) >= 0 {
					holders[slot], epochs[slot] = p, claim.Epoch
				}
			}
		}
	}
	for slot, holder := range holders {
		if holder == nil {
			missing = append(missing, slot)
		} else {
			holder.slots.Add(slot, slot)
		}
	}
	return missing
}

// lastOwners returns the groups that some slots have gone to, as far as the cluster or any file knows.
func lastOwners(slots []int, table *cluster.SlotTable, parts []*part) (groups []int) {
	var claims []cluster.SlotRange
	for _, p := range parts {
		claims = append(claims, p.claims...)
	}
	table = table.With(claims)
	for _, slot := range slots {
		groups = append(groups, int(table.GroupOf(slot)))
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// removeUnlisted deletes the files that gave a finished backup no slot.
func removeUnlisted(dir string, parts []*part) error {
	listed := map[string]bool{}
	for _, p := range parts {
		listed[p.path("")] = true
	}
	names, err := occupants(dir)
	for _, name := range names {
		if ours, _ := filepath.Match("group-*.snapshot", strings.TrimSuffix(name, files.PartialSuffix)); ours && !listed[name] {
			if err := files.Remove(files.Join(dir, name)); err != nil {
				return err
			}
		}
	}
	return err
}
