package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// VerifySegment checks the frames of a segment, without holding them in memory.
func VerifySegment(number uint64, frames io.Reader) error {
	header, buffer := make([]byte, frameHeaderBytes), make([]byte, 32<<10)
	for {
		if _, err := io.ReadFull(frames, header); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		sum := runningChecksum(frameChecksum(number, header[4:]))
		if _, err := io.CopyBuffer(&sum, io.LimitReader(frames, int64(binary.LittleEndian.Uint32(header[4:]))), buffer); err != nil {
			return err
		}
		if uint32(sum) != binary.LittleEndian.Uint32(header) {
			return errors.New("a frame fails its checksum")
		}
	}
}

type runningChecksum uint32

func (c *runningChecksum) Write(data []byte) (int, error) {
	*c = runningChecksum(crc32.Update(uint32(*c), castagnoli, data))
	return len(data), nil
}
