package storage

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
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
	return fmt.Appendf(line, "\n%08x\n", crc32.Checksum(line, castagnoli))
}

// decodeExtent takes a damaged record for none.
func decodeExtent(content []byte) (nodes int) {
	if _, err := fmt.Sscan(string(content), &nodes); err != nil || !bytes.Equal(content, encodeExtent(nodes)) {
		return 0
	}
	return nodes
}

// recallExtent must come before the seal moves, since the copy beside a seal is void without it.
func (s *Store) recallExtent() error {
	content, _, err := s.readWhatIsLeft(s.path(extentFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	s.extent = decodeExtent(content)
	return s.setExtent(max(s.extent, s.seal.extent()))
}

// RaiseExtent durably records a greater extent. Calls must not overlap.
//
// A record begins only at level 3, since earlier programs would let it go out of date.
func (s *Store) RaiseExtent(nodes int) error {
	if nodes <= s.extent || s.extent == 0 && s.Level() < level.Third {
		return nil
	}
	return s.use(func() error { return s.setExtent(nodes) })
}

func (s *Store) setExtent(nodes int) error {
	if err := s.seal.setExtent(nodes); err != nil || nodes == s.extent {
		return err
	}
	s.extent = nodes
	return s.disk.replaceFile(s.path(extentFile), encodeExtent(nodes))
}

// firstExtent is that of a new directory. A founder with replicas gets its extent once they have had
// a leader. One that has none would never get one.
func firstExtent(o Options, replicas int) int {
	if replicas > 0 {
		return 0
	}
	return len(o.Roster)
}

// VouchForFile gives the operator's word, for a stopped node, that its cluster file lists every node
// that the cluster has had. It says nothing of the disk, and no replica is trusted for it.
func VouchForFile(o Options) error {
	return whileStopped(o, func(s *Store) error { return s.setExtent(len(o.Roster)) })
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
	_ = os.Remove(file + steadySuffix)
	return os.Remove(file)
}
