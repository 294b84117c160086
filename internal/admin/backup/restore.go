package backup

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/storage"
)

// Restore does for one founding node of a new cluster what node.Init does, but with its groups'
// data from the backup in dir. The new cluster may have any number of groups, and splits the slots
// evenly among them. Only the manifest and the files that hold this node's slots need be there.
func Restore(o node.Options, dir string, progress io.Writer) error {
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	config, err := cluster.Load(o.ClusterFile)
	if err != nil {
		return err
	}
	groups, err := groupsOf(config, o.Name)
	if err != nil {
		return err
	}
	slots := slotsAtBirth(config.Groups)
	needed := slices.DeleteFunc(slices.Clone(m.parts), func(p *part) bool {
		return !slices.ContainsFunc(groups, func(group int) bool { return p.slots.Shared(&slots[group]) > 0 })
	})
	for i, p := range needed {
		if err := verify(p.path(dir), p.contents, unread); err != nil {
			return err
		}
		fmt.Fprintf(progress, "[%d/%d] group %d: checksum matches\n", i+1, len(needed), p.group)
	}
	fmt.Fprintf(progress, "this is %s, begun at %s; every node must be given the same\n", m.founding(), m.begun.Format(time.RFC3339))
	fmt.Fprintln(progress, m.moments())
	begun := 0
	if m.isAsFounded() && m.foundedGroups == config.Groups {
		return node.Restore(o, m.founding(), func(group cluster.GroupID) (io.ReadCloser, error) {
			begun++
			fmt.Fprintf(progress, "[%d/%d] group %d: loading %d bytes\n", begun, len(groups), group, m.parts[group].Bytes)
			return files.Open(m.parts[group].path(dir))
		})
	}
	fmt.Fprintf(progress, "its slots are spread evenly over the %d groups of the cluster file\n", config.Groups)
	return node.Regroup(o, m.founding(), config.IDRetention, func(group cluster.GroupID) []storage.Piece {
		pieces := piecesOf(&slots[group], needed, dir)
		begun++
		fmt.Fprintf(progress, "[%d/%d] group %d: loading slots %s from %d of the files\n", begun, len(groups), group, &slots[group], len(pieces))
		return pieces
	})
}

// groupsOf lists the groups that a node founds.
func groupsOf(config *cluster.Config, name string) (groups []int, _ error) {
	self, err := config.Named(name)
	if err != nil {
		return nil, err
	}
	for group, members := range config.FirstPlacement() {
		if members.Has(self.ID) {
			groups = append(groups, group)
		}
	}
	return groups, nil
}

func piecesOf(slots *cluster.SlotSet, parts []*part, dir string) (pieces []storage.Piece) {
	for _, p := range parts {
		if p.slots.Shared(slots) > 0 {
			pieces = append(pieces, p.piece(dir, slots))
		}
	}
	return pieces
}

// piece returns those of the part's slots that are wanted.
func (p *part) piece(dir string, wanted *cluster.SlotSet) storage.Piece {
	shared := p.slots
	for i := range shared {
		shared[i] &= wanted[i]
	}
	return storage.Piece{Name: p.path(dir), Slots: &shared, Open: func() (io.ReadCloser, error) { return files.Open(p.path(dir)) }}
}
