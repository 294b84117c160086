package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/storage/osfs"
)

// A segment is a file of frames, packed end to end:
//
//	checksum (4) | payload length (4) | epoch (8) | sequence (8) | payload
//
// The checksum is seeded with the segment's number, so the frames left in a
// recycled file are invalid under its new name.
const frameHeaderBytes = 24

const (
	// growthBytes is how far ahead a new file is filled with zeros. A sync that
	// grows a file must also commit its metadata, and one that overwrites need not.
	growthBytes = 128 << 10
	// keptBufferBytes bounds the buffers that are kept between frames.
	keptBufferBytes = 2 << 20
)

// Mark says how far a log has come.
type Mark struct {
	// epoch is drawn at random whenever the log's past is in doubt, so that the
	// sequences of two histories are never compared.
	Epoch    uint64
	Sequence uint64
}

type frame struct {
	Mark
	payload []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func frameChecksum(segment uint64, rest []byte) uint32 {
	return crc32.Update(uint32(segment), castagnoli, rest)
}

// pieces is a payload that need not be in memory all at once. Every call shows
// visit the same bytes, in order, and visit must not keep them.
type pieces func(visit func([]byte))

func (p pieces) length() (length int) {
	p(func(piece []byte) { length += len(piece) })
	return length
}

func frameHeader(segment uint64, at Mark, payload pieces) []byte {
	header := make([]byte, 4, frameHeaderBytes)
	header = binary.LittleEndian.AppendUint32(header, uint32(payload.length()))
	header = binary.LittleEndian.AppendUint64(header, at.Epoch)
	header = binary.LittleEndian.AppendUint64(header, at.Sequence)
	checksum := frameChecksum(segment, header[4:])
	payload(func(piece []byte) { checksum = crc32.Update(checksum, castagnoli, piece) })
	binary.LittleEndian.PutUint32(header, checksum)
	return header
}

func parseFrame(b []byte, segment uint64) (f frame, valid bool) {
	if len(b) < frameHeaderBytes {
		return f, false
	}
	end := frameHeaderBytes + int64(binary.LittleEndian.Uint32(b[4:]))
	f.Mark = Mark{Epoch: binary.LittleEndian.Uint64(b[8:]), Sequence: binary.LittleEndian.Uint64(b[16:])}
	if end > int64(len(b)) || f.Epoch == 0 || binary.LittleEndian.Uint32(b) != frameChecksum(segment, b[4:end]) {
		return f, false
	}
	f.payload = b[frameHeaderBytes:end]
	return f, true
}

// parseSegment returns the unbroken run of frames at the start of a segment.
// A frame is only written once the one before it is synced, so a crash can tear
// the last alone: a valid frame beyond the run proves damage. The epoch of the
// segment before helps to find one when the first frame is the damaged one.
func parseSegment(b []byte, segment, earlierEpoch uint64) (frames []frame, damaged bool) {
	first, _ := parseFrame(b, segment)
	for next := first.Mark; ; next.Sequence++ {
		f, valid := parseFrame(b, segment)
		if !valid || f.Mark != next {
			break
		}
		frames = append(frames, f)
		b = b[frameHeaderBytes+len(f.payload):]
	}
	return frames, holdsFrame(b, segment, first.Epoch) || len(frames) == 0 && holdsFrame(b, segment, earlierEpoch)
}

// endMarker follows a segment's last frame, and the next frame overwrites it. Without it, damage
// that wipes a frame would look like a write that never began. No program takes it for a frame,
// since it stands where a header would, and gives a length that no frame has.
func endMarker(segment uint64) (marker [8]byte) {
	binary.LittleEndian.PutUint64(marker[:], math.MaxUint32<<32|segment)
	return marker
}

// beginsFrame reports whether b begins with the frame at a mark, whole or not. Either its mark or its checksum must
// say so. A mark that is merely near will not do: a recycled file begins with an earlier frame of the same epoch.
func beginsFrame(b []byte, segment uint64, at Mark) bool {
	if len(b) < frameHeaderBytes || at.Epoch == 0 {
		return false
	}
	payload := b[frameHeaderBytes:]
	payload = payload[:min(int64(len(payload)), int64(binary.LittleEndian.Uint32(b[4:])))]
	header := frameHeader(segment, at, func(visit func([]byte)) { visit(payload) })
	return bytes.Equal(b[8:frameHeaderBytes], header[8:]) || bytes.Equal(b[:8], header[:8])
}

// holdsFrame searches for a valid frame by its epoch, which no client knows and
// so none can plant in a value.
func holdsFrame(b []byte, segment, epoch uint64) bool {
	const epochOffset = 8
	wanted := binary.LittleEndian.AppendUint64(nil, epoch)
	for epoch != 0 && len(b) >= frameHeaderBytes {
		start := bytes.Index(b[epochOffset:], wanted)
		if start < 0 {
			break
		}
		if _, valid := parseFrame(b[start:], segment); valid {
			return true
		}
		b = b[start+1:]
	}
	return false
}

// segment is a segment open for writing, from its start.
type segment struct {
	number    uint64
	file      vfs.File
	fileBytes int64
	used      int64
	ended     bool // it counts as full, whatever it holds
	// buffer is aligned, and starts with the used part of the last block. The
	// next write repeats those bytes, so tearing it cannot change them.
	buffer []byte
}

func openSegment(disk Disk, path string, number uint64) (*segment, error) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err := errors.Join(err, disk.SyncDir(disk.PathDir(path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	osfs.BypassPageCache(file)
	return &segment{number: number, file: file, fileBytes: info.Size()}, nil
}

// write adds a frame and syncs it. A frame that is larger than the buffer takes
// several writes, and a crash between them tears it as any other crash might.
func (s *segment) write(at Mark, payload pieces) error {
	err := s.add(frameHeader(s.number, at, payload))
	payload(func(piece []byte) {
		if err == nil {
			err = s.add(piece)
		}
	})
	if err != nil {
		return err
	}
	return s.markEnd()
}

// markEnd writes what is buffered, and the end marker, and syncs them.
func (s *segment) markEnd() error {
	marker := endMarker(s.number)
	if s.buffer == nil {
		s.buffer = osfs.AlignedBuffer(growthBytes)
	}
	if len(s.buffer)+len(marker) > cap(s.buffer) {
		if err := s.writeBuffer(nil); err != nil {
			return err
		}
	}
	if err := s.writeBuffer(marker[:]); err != nil {
		return err
	}
	return s.file.SyncData()
}

// add copies bytes to the buffer, and writes that out whenever it can take no more.
func (s *segment) add(b []byte) error {
	if wanted := len(s.buffer) + len(b); wanted > cap(s.buffer) && cap(s.buffer) < keptBufferBytes {
		s.buffer = append(osfs.AlignedBuffer(min(osfs.RoundUp(2*wanted, growthBytes), keptBufferBytes)), s.buffer...)
	}
	for {
		fits := min(len(b), cap(s.buffer)-len(s.buffer))
		s.buffer, s.used, b = append(s.buffer, b[:fits]...), s.used+int64(fits), b[fits:]
		if len(b) == 0 {
			return nil
		}
		if err := s.writeBuffer(nil); err != nil {
			return err
		}
	}
}

// writeBuffer writes the buffer, and a trailer that does not count as used.
func (s *segment) writeBuffer(trailer []byte) error {
	filled := len(s.buffer)
	start, size := s.used-int64(filled), osfs.RoundUp(filled+len(trailer), osfs.BlockBytes)
	if start+int64(size) > s.fileBytes {
		size = max(size, growthBytes)
	}
	clear(s.buffer[filled:size])
	copy(s.buffer[filled:size], trailer)
	if _, err := s.file.WriteAt(s.buffer[:size], start); err != nil {
		return err
	}
	s.fileBytes = max(s.fileBytes, start+int64(size))
	s.buffer = append(s.buffer[:0], s.buffer[filled/osfs.BlockBytes*osfs.BlockBytes:]...)
	return nil
}
