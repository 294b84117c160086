package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/tarrow/holdfast/internal/level"
)

// A node's extent is how many nodes it has ever known its cluster to have. An empty replica needs
// it to tell whether its cluster file is complete (see core.Core.Extent).
//
// It is kept in the data directory, which outlives a reboot, and beside a seal in memory, which
// outlives the loss of the disk. Each start mends one copy from the other. A node that has lost
// both has no extent, which is given as zero.

// extentSuffix follows the name of a seal's file.
const extentSuffix = ".extent"

func encodeExtent(nodes int) []byte {
	line := fmt.Append(nil, nodes)
	return WithChecksumLine(line)
}

// decodeExtent takes a damaged record for none.
func decodeExtent(content []byte) (nodes int) {
	if _, err := fmt.Sscan(string(content), &nodes); err != nil || !bytes.Equal(content, encodeExtent(nodes)) {
		return 0
	}
	return nodes
}

// RecallExtent must come before the seal moves, since the copy beside a seal is void without it.
func (d *Directory) RecallExtent() (nodes int, err error) {
	content, _, err := d.disk.ReadWhatIsLeft(d.Path(ExtentFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	d.extent = decodeExtent(content)
	err = d.SetExtent(max(d.extent, d.seal.extent()))
	return d.extent, err
}

// RaiseExtent durably records a greater extent. Calls must not overlap.
//
// A record begins only at level 3, since earlier programs would let it go out of date.
func (d *Directory) RaiseExtent(nodes int) error {
	if nodes <= d.extent || d.extent == 0 && d.Level() < level.Third {
		return nil
	}
	return d.use(func() error { return d.SetExtent(nodes) })
}

func (d *Directory) SetExtent(nodes int) error {
	if err := d.seal.setExtent(nodes); err != nil || nodes == d.extent {
		return err
	}
	d.extent = nodes
	return d.disk.ReplaceFile(d.Path(ExtentFile), encodeExtent(nodes))
}

// firstExtent is that of a new directory. A founder with replicas gets its extent once they have had
// a leader. One that has none would never get one.
func firstExtent(o Options, replicas int) int {
	if replicas > 0 {
		return 0
	}
	return len(o.Roster)
}

func (s *seal) extent() int {
	if s.get().Epoch == 0 || s.durable {
		return 0
	}
	content, _ := os.ReadFile(s.file.Name() + extentSuffix) // without it the node only waits
	return decodeExtent(content)
}

// setExtent fails only if an earlier copy may be left.
func (s *seal) setExtent(nodes int) error {
	if s == nil || s.durable {
		return nil
	}
	name := s.file.Name() + extentSuffix
	if nodes > 0 && os.WriteFile(name, encodeExtent(nodes), 0o600) == nil {
		return nil
	}
	if err := os.Remove(name); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// removeSeal removes a seal's file, and the extent and steady time beside it.
func removeSeal(file string) error {
	_ = os.Remove(file + extentSuffix) // if it stays, it is void
	_ = os.Remove(file + SteadySuffix)
	return os.Remove(file)
}
