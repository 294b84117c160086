package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"

	"github.com/tarrow/holdfast/internal/guard"
)

// steadySuffix follows the name of a seal's file, for the node's steady time. That is measured by the monotonic
// clock of one boot, so it is kept only beside a seal in memory. It needs no level, since a program that does
// not know it ignores it, and no checksum, since a wrong steady time can only make keys expire late.
const steadySuffix = ".steady"

func (s *seal) steadyFile() string {
	if s == nil || s.durable {
		return ""
	}
	return s.file.Name() + steadySuffix
}

// SteadyRecord returns the last that RecordSteady was given since the machine booted.
func (s *Store) SteadyRecord() (r guard.SteadyRecord) {
	content, _ := os.ReadFile(s.log.seal.steadyFile())
	if binary.Read(bytes.NewReader(content), binary.LittleEndian, &r) != nil {
		return guard.SteadyRecord{}
	}
	return r
}

// RecordSteady keeps a steady time for the next process, or removes it if it is zero. It touches no disk.
// A failure costs no more than a reboot or a crash would, so it is not reported.
func (s *Store) RecordSteady(r guard.SteadyRecord) {
	if r == (guard.SteadyRecord{}) {
		_ = os.Remove(s.log.seal.steadyFile())
		return
	}
	// It is overwritten in one call, and not truncated first, so no crash leaves it empty.
	if file, err := os.OpenFile(s.log.seal.steadyFile(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = errors.Join(binary.Write(file, binary.LittleEndian, r), file.Close())
	}
}
