package storage

import (
	"cmp"

	"github.com/tarrow/holdfast/internal/storage/datadir"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// NoArchive is the budget that turns the archive off, since zero asks for the default.
const NoArchive = -1

// Archive returns the store's archive.
func (s *Store) Archive() *wal.Archive { return s.archive }

func (s *Store) openArchive() {
	s.archive = wal.OpenArchive(wal.ArchiveOptions{
		FS: s.options.FS, Dir: s.Path(datadir.ArchiveDir), Logger: s.options.Logger, WriteBackBytes: writeBackBytes,
		Budget: cmp.Or(s.options.ArchiveBytes, s.disk.space.archiveBytes(0)), FirstBudget: cmp.Or(s.options.ArchiveBytes, s.disk.space.archiveBytes(unlimited)),
		ReadFile: s.disk.ReadFile, Founding: s.Founding, NearlyFull: s.nearlyFull, Wrote: s.disk.space.wrote,
	})
}

// clearArchive is for when the disk is short of space for things that matter more.
func (s *Store) clearArchive() {
	if s.archive.Bytes() > 0 {
		s.archive.Clear()
		s.disk.space.measure()
	}
}
