package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

// A backup may hold a command across slots that has committed at its home, while the keys that it borrowed still have their old
// values. A living home has long forgotten that outcome, and would call the command void. So before a lender's slots join a
// living cluster, their loans are ended by the outcomes in the backup. Any other loan is left for its home to settle.

// giveSettled passes on some slots of a backup. It checks the checksum of each file that it needs first.
// If it may drop what is unfinished, it does without any home's file that it cannot read.
func giveSettled(restoring *kv.Restoring, dir string, parts []*part, slots *cluster.SlotSet, dropUnfinished bool) error {
	var saved kv.SavedLoans
	read := func(p *part) error {
		err := verify(p.path(dir), p.contents, func(file io.Reader) error { return saved.Read(&p.slots, storage.PairsOf(file)) })
		if err != nil { // the checksum's error is the plainer one, and names the file
			return cmp.Or(verify(p.path(dir), p.contents, unread), err)
		}
		return nil
	}
	for _, p := range parts {
		if p.slots.Shared(slots) == 0 {
			continue
		} else if err := read(p); err != nil {
			return err
		}
	}
	homes := saved.HomesOf(slots)
	for _, p := range parts {
		if p.slots.Shared(slots) > 0 || p.slots.Shared(&homes) == 0 {
			continue
		} else if err := read(p); err != nil && !dropUnfinished {
			return fmt.Errorf("the file of group %d may hold the last writes to keys that the lost slots had lent it: %w. "+
				"Fetch that file, or give --drop-unfinished to do without those writes", p.group, err)
		}
	}
	for _, p := range parts {
		var err error
		piece := p.piece(dir, slots)
		if returns := saved.Returns(piece.Slots); len(returns) > 0 {
			err = giveAfter(returns, piece, restoring)
		} else if piece.Slots.Len() > 0 {
			err = piece.GiveTo(restoring)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// giveAfter applies some Returns to a copy of the piece's file, as further requests of its last entry, and passes that on.
// One that fails would have failed in the cluster too, whose home has therefore kept the outcome.
func giveAfter(returns []kv.Request, piece storage.Piece, restoring *kv.Restoring) (err error) {
	dir, err := os.MkdirTemp("", "holdfast-lender-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file, err := piece.Open()
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := storage.LoadScratch(filepath.Join(dir, "data"), file)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	machine, err := kv.Open(data, cluster.DefaultIDRetention)
	for i := 0; i < len(returns) && err == nil; i++ {
		returns[i].ID = kv.InternalID(machine.Clock(), 0, uint64(i))
		_, err = machine.Apply(&returns[i])
	}
	if err != nil {
		return err
	}
	machine.Save()
	return restoring.Take(piece.Slots, false, func(visit func(key, value []byte) error) (failure error) {
		err := data.Scan(nil, nil, func(key, value []byte) bool {
			failure = visit(key, value)
			return failure == nil
		})
		return cmp.Or(failure, err)
	})
}
