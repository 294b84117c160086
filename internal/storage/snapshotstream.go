package storage

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/storage/wal"
	"github.com/tarrow/holdfast/internal/transfer"
)

// SnapshotStream is a snapshot, and all that its group writes afterwards. The log in
// memory cannot cover the minutes that a large snapshot takes, so the changes wait
// on disk and follow it. It may be handed to another goroutine.
type SnapshotStream struct {
	snapshot *Snapshot
	spool    *spool
	// bytes is about how much space the snapshot will take on the receiver's disk.
	bytes int64
}

// SnapshotStream returns the group's data, for Transfers to send.
func (g *Group) SnapshotStream() (*SnapshotStream, error) {
	bytes, err := g.snapshotBytes()
	if err != nil {
		return nil, err
	}
	snapshot, err := g.Snapshot()
	if err != nil {
		return nil, err
	}
	s := &spool{store: g.store, path: g.store.stagingPath(".spool"), index: snapshot.Applied.Index}
	g.spools = append(g.spools, s)
	return &SnapshotStream{snapshot, s, bytes}, nil
}

// Close releases the stream's memory and files.
func (s *SnapshotStream) Close() {
	s.snapshot.Close()
	s.spool.end(ErrClosed)
}

// writeTo writes the snapshot, and then rounds of changes until it reaches an
// index that suffices. Each round holds what was written during the last, so
// they shrink if w takes bytes faster than the group makes them.
func (s *SnapshotStream) writeTo(w io.Writer, suffices func(index uint64) bool) error {
	stream := &chunkWriter{w: s.spool.store.Chores().Begin(replicaLag).Writer(w)}
	if err := s.snapshot.write(stream); err != nil {
		return err
	}
	s.snapshot.Close()
	for index := s.snapshot.Applied.Index; !suffices(index); {
		reached, err := s.spool.forward(stream)
		if err != nil {
			return err
		}
		if reached == index {
			break
		}
		index = reached
	}
	return stream.write(nil)
}

// receiveSnapshot stages what writeTo wrote. It refuses at once if what the sender
// offers cannot fit, or is of another founding.
func (s *Store) receiveSnapshot(r io.Reader, offered transfer.Offer) (*Staged, error) {
	if err := s.AdoptFounding(offered.Founding); err != nil {
		return nil, err
	}
	stream, err := newSnapshotReader(s.Chores().Begin(replicaLag).Reader(r))
	if err != nil {
		return nil, err
	}
	room, err := s.Group(stream.group).makeRoom(offered.Bytes, stream.Applied.Index)
	if err != nil {
		return nil, err
	}
	defer room.release(offered.Bytes)
	if err := s.noteLevel(stream); err != nil {
		return nil, err
	}
	staged, err := s.stage(stream, room)
	if err != nil {
		return nil, err
	}
	if err := staged.catchUp(&stream.chunkReader); err != nil {
		staged.Discard()
		return nil, err
	}
	return staged, nil
}

// spool is a file of changes, which a group writes and a transfer reads. Nothing
// needs it after a crash. It bypasses the disk's policy on errors, since it is
// better lost than waited for.
type spool struct {
	store *Store
	path  string

	mu     sync.Mutex
	file   vfs.File // nil until the first WriteBatch
	writer chunkWriter
	index  uint64
	ended  error

	// Only the transfer's goroutine touches these.
	reader    chunkReader
	forwarded int64
}

// record adds a batch, and reports whether the spool wants the next.
func (s *spool) record(batch *pebble.Batch, checked coverage, at wal.Progress) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended == nil {
		s.index = at.Applied.Index
		if err := s.write(batch, checked, at); err != nil {
			s.endLocked(fmt.Errorf("the sender could not keep the writes made meanwhile: %w", err))
		}
	}
	return s.ended == nil
}

func (s *spool) write(batch *pebble.Batch, checked coverage, at wal.Progress) error {
	// A nearly full disk still allows a small spool, or no replica could be moved off it.
	space := &s.store.disk.space
	if s.store.nearlyFull() && (s.writer.written >= space.reserve/8 || space.free.Load() < space.reserve/4) {
		return errNearlyFull
	}
	if s.file == nil {
		file, err := s.store.disk.FS.Create(s.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes, NoSyncOnClose: true})
		s.writer.w = s.file
	}
	return writeChanges(&s.writer, batch, checked, at)
}

// forward copies out the batches that are new since the last call, and returns the
// index of the latest. It checks them, or damage would travel under good checksums.
func (s *spool) forward(stream *chunkWriter) (index uint64, err error) {
	s.mu.Lock()
	index, size, err := s.index, s.writer.written, s.ended
	s.mu.Unlock()
	if err != nil || size == s.forwarded {
		return index, err
	}
	file, err := s.store.disk.FS.Open(s.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	s.reader.r = bufio.NewReaderSize(io.NewSectionReader(file, s.forwarded, size-s.forwarded), chunkBytes)
	for s.forwarded < size {
		chunk, err := s.reader.nextChunk()
		if err != nil {
			return 0, err
		}
		changes := chunk.Rest()
		if err := stream.write(changes); err != nil {
			return 0, err
		}
		s.forwarded += int64(chunkHeaderBytes + len(changes))
	}
	return index, nil
}

// end stops the recording, and gives the space back.
func (s *spool) end(reason error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endLocked(reason)
}

func (s *spool) endLocked(reason error) {
	if s.ended == nil && s.file != nil {
		_ = s.file.Close() // its content is of no further use
		s.store.unstage(s.path)
	}
	s.ended = cmp.Or(s.ended, reason)
}
