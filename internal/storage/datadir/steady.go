package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/storage/osfs"
)

// A node's steady time is measured by the monotonic clock of one boot. It is kept beside a seal in memory, and less often in
// the data directory, under the boot's name, for a process that finds no such memory. It needs no level, since a program
// that does not know it ignores it, and no checksum, since a wrong steady time can only make keys expire late.
const (
	SteadySuffix = ".steady" // follows the name of a seal's file
	SteadyFile   = "STEADY"
)

func (s *seal) steadyFile() string {
	if s == nil || s.durable {
		return ""
	}
	return s.file.Name() + SteadySuffix
}

// steadyHeader begins the file, and a steadyBoot for each peer follows it.
type steadyHeader struct {
	// Zero is where the last release, whose monotonic clock is another, has At. So that program takes no record of this one's.
	Zero, At, WallOffset, Jump, JumpedAt, Lag time.Duration
	Outrun                                    bool
	Peers                                     uint16
}

type steadyBoot struct {
	Peer cluster.NodeID
	At   time.Duration
}

// SteadyRecord returns the latest that RecordSteady or SaveSteady was given since the machine booted.
// Lead is how far the last release's monotonic clock is ahead of this one's. If the seal has lasted, the memory
// beside it has too, and decides alone: the last release removes its record there to accept the clocks.
func (d *Directory) SteadyRecord(lead time.Duration, sealLasted bool) guard.SteadyRecord {
	inMemory, _ := os.ReadFile(d.seal.steadyFile())
	record := decodeSteady(inMemory)
	if record.At == 0 {
		record = decodeReleasedSteady(inMemory, lead)
	}
	onDisk, _ := d.disk.ReadFile(d.Path(SteadyFile))
	if boot := osfs.BootName(); !sealLasted && boot != "" && bytes.HasPrefix(onDisk, []byte(boot)) {
		if saved := decodeSteady(onDisk[len(boot):]); saved.At > record.At {
			return saved
		}
	}
	return record
}

// decodeReleasedSteady reads what the last release leaves when it crashes.
func decodeReleasedSteady(content []byte, lead time.Duration) guard.SteadyRecord {
	var r struct{ At, WallOffset, Jump, JumpedAt time.Duration }
	if _, err := binary.Decode(content, binary.LittleEndian, &r); err != nil || r.At == 0 {
		return guard.SteadyRecord{}
	}
	return guard.SteadyRecord{At: r.At - lead, WallOffset: r.WallOffset + lead, Jump: r.Jump, JumpedAt: r.JumpedAt - lead}
}

func decodeSteady(content []byte) guard.SteadyRecord {
	from := bytes.NewReader(content)
	var h steadyHeader
	if binary.Read(from, binary.LittleEndian, &h) != nil || h.Zero != 0 {
		return guard.SteadyRecord{}
	}
	boots := map[cluster.NodeID]time.Duration{}
	for range h.Peers {
		var boot steadyBoot
		if binary.Read(from, binary.LittleEndian, &boot) == nil {
			boots[boot.Peer] = boot.At
		}
	}
	return guard.SteadyRecord{At: h.At, WallOffset: h.WallOffset, Jump: h.Jump, JumpedAt: h.JumpedAt, Lag: h.Lag, Outrun: h.Outrun, Boots: boots}
}

func encodeSteady(r guard.SteadyRecord) []byte {
	content, _ := binary.Append(nil, binary.LittleEndian, steadyHeader{0, r.At, r.WallOffset, r.Jump, r.JumpedAt, r.Lag, r.Outrun, uint16(len(r.Boots))})
	for peer, at := range r.Boots {
		content, _ = binary.Append(content, binary.LittleEndian, steadyBoot{peer, at}) // it fails only for a type of no fixed size
	}
	return content
}

// RecordSteady keeps a steady time for the next process, or removes it if it is zero. It touches no disk.
// A failure costs no more than a reboot or a crash would, so it is not reported.
func (d *Directory) RecordSteady(r guard.SteadyRecord) {
	if r.At == 0 {
		_ = os.Remove(d.seal.steadyFile())
		return
	}
	// It is overwritten in one call, and not truncated first, so no crash leaves it empty.
	if file, err := os.OpenFile(d.seal.steadyFile(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = errors.Join(binary.Write(file, binary.LittleEndian, encodeSteady(r)), file.Close())
	}
}

// SaveSteady keeps a steady time on the disk, if the system has a name for this boot. Calls must not overlap.
func (d *Directory) SaveSteady(r guard.SteadyRecord) error {
	boot := osfs.BootName()
	if boot == "" {
		return nil
	}
	return d.use(func() error {
		return d.disk.ReplaceFile(d.Path(SteadyFile), append([]byte(boot), encodeSteady(r)...))
	})
}
