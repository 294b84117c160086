package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment is a file of frames, packed end to end:
//
//	checksum (4) | payload length (4) | epoch (8) | sequence (8) | payload
//
// The checksum is seeded with the segment's number, so the frames left in a
// recycled file are invalid under its new name.
const frameHeaderBytes = 24

const (
	// blockBytes is the alignment that direct writes need.
	blockBytes = 4096
	// growthBytes is how far ahead a new file is filled with zeros. A sync that
	// grows a file must also commit its metadata, and one that overwrites need not.
	growthBytes = 128 << 10
	// keptBufferBytes bounds the buffers that are kept between frames.
	keptBufferBytes = 2 << 20
)

// mark says how far a log has come.
type mark struct {
	// epoch is drawn at random whenever the log's past is in doubt, so that the
	// sequences of two histories are never compared.
	epoch    uint64
	sequence uint64
}

type frame struct {
	mark
	payload []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func frameChecksum(segment uint64, rest []byte) uint32 {
	return crc32.Update(uint32(segment), castagnoli, rest)
}

func appendFrame(b []byte, segment uint64, f frame) []byte {
	start := len(b)
	b = binary.LittleEndian.AppendUint32(b, 0)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(f.payload)))
	b = binary.LittleEndian.AppendUint64(b, f.epoch)
	b = binary.LittleEndian.AppendUint64(b, f.sequence)
	b = append(b, f.payload...)
	binary.LittleEndian.PutUint32(b[start:], frameChecksum(segment, b[start+4:]))
	return b
}

func parseFrame(b []byte, segment uint64) (f frame, valid bool) {
	if len(b) < frameHeaderBytes {
		return f, false
	}
	end := frameHeaderBytes + int64(binary.LittleEndian.Uint32(b[4:]))
	f.mark = mark{epoch: binary.LittleEndian.Uint64(b[8:]), sequence: binary.LittleEndian.Uint64(b[16:])}
	if end > int64(len(b)) || f.epoch == 0 || binary.LittleEndian.Uint32(b) != frameChecksum(segment, b[4:end]) {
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
	for next := first.mark; ; next.sequence++ {
		f, valid := parseFrame(b, segment)
		if !valid || f.mark != next {
			break
		}
		frames = append(frames, f)
		b = b[frameHeaderBytes+len(f.payload):]
	}
	return frames, holdsFrame(b, segment, first.epoch) || len(frames) == 0 && holdsFrame(b, segment, earlierEpoch)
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
	// buffer is aligned, and starts with the used part of the last block. The
	// next write repeats those bytes, so tearing it cannot change them.
	buffer []byte
}

func openSegment(disk *disk, path string, number uint64) (*segment, error) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err := errors.Join(err, disk.syncDir(disk.PathDir(path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	bypassPageCache(file)
	return &segment{number: number, file: file, fileBytes: info.Size()}, nil
}

// write adds a frame and syncs it.
func (s *segment) write(f frame) error {
	start := s.used - int64(len(s.buffer))
	size := roundUp(len(s.buffer)+frameHeaderBytes+len(f.payload), blockBytes)
	if start+int64(size) > s.fileBytes {
		size = max(size, growthBytes)
	}
	if size > cap(s.buffer) || cap(s.buffer) > max(2*size, keptBufferBytes) {
		s.buffer = append(alignedBuffer(size+min(size/2, keptBufferBytes)), s.buffer...)
	}
	filled := appendFrame(s.buffer, s.number, f)
	clear(filled[len(filled):size])
	if _, err := s.file.WriteAt(filled[:size], start); err != nil {
		return err
	}
	s.used, s.fileBytes = start+int64(len(filled)), max(s.fileBytes, start+int64(size))
	s.buffer = append(filled[:0], filled[len(filled)/blockBytes*blockBytes:]...)
	return s.file.SyncData()
}

func roundUp(n, unit int) int { return (n + unit - 1) / unit * unit }

func alignedBuffer(capacity int) []byte {
	b := make([]byte, capacity+blockBytes)
	skip := -uintptr(unsafe.Pointer(unsafe.SliceData(b))) % blockBytes
	return b[skip:skip]
}
