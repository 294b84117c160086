package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Disk is the file system, with the store's policy for errors.
type Disk interface {
	vfs.FS
	ReadFile(name string) ([]byte, error)
	// ReadWhatIsLeft reads a file at a start, up to its first lost sector.
	ReadWhatIsLeft(name string) (content []byte, whole bool, err error)
	// ReplaceFile is atomic and durable.
	ReplaceFile(name string, content []byte) error
	MakeDir(name string) error
	SyncDir(name string) error
}

// Options say where a directory and its seal are, and whose they must be. They are as in storage.Options, with absolute paths.
type Options struct {
	Dir, SealDir                        string
	Cluster                             cluster.Identity
	Node                                string
	Roster                              []string
	KeyDigest                           [16]byte
	OtherKeyDigests, AcceptedKeyDigests [][16]byte
	Logger                              *slog.Logger
}

// Directory is a node's data directory, less its log and its data.
type Directory struct {
	options Options
	disk    Disk
	use     func(write func() error) error
	lock    io.Closer
	seal    *seal

	doubt  doubtRecord // as recorded
	extent int         // as recorded

	identityMu sync.Mutex
	identity   identity      // as recorded
	founding   atomic.Uint32 // that of identity, for those that cannot wait for the disk
	level      atomic.Uint32

	retiredKeys atomic.Pointer[[][16]byte] // as recorded; set by a start, and replaced under identityMu
}

// New touches no file. Use runs a write unless the store has failed or is closing, and fails the store if the write does.
func New(disk Disk, use func(write func() error) error, o Options) *Directory {
	return &Directory{options: o, disk: disk, use: use}
}

// Unlock lets another process have the directory.
func (d *Directory) Unlock() error {
	if d.lock == nil {
		return nil
	}
	return d.lock.Close()
}

func (d *Directory) Path(name string) string { return d.disk.PathJoin(d.options.Dir, name) }

// Has reports whether the data directory holds any of the names. In doubt it
// does, so that the error comes out when the file is used.
func (d *Directory) Has(names ...string) bool {
	for _, name := range names {
		if _, err := d.disk.Stat(d.Path(name)); !errors.Is(err, os.ErrNotExist) {
			return true
		}
	}
	return false
}

func (d *Directory) RemoveMarker(name string) error {
	if err := d.disk.Remove(d.Path(name)); err != nil {
		return err
	}
	return d.disk.SyncDir(d.options.Dir)
}

func (d *Directory) Lock() (err error) {
	if err := d.disk.MakeDir(d.options.Dir); err != nil {
		return err
	}
	if err := checkSealIsOutside(d.options); err != nil {
		return err
	}
	if err := d.checkOwnOrEmpty(); err != nil {
		return err
	}
	d.lock, err = d.disk.Lock(d.Path(lockFile))
	if _, unopenable := errors.AsType[*os.PathError](err); err != nil && !unopenable {
		return fmt.Errorf("it is already in use (%w); stop the other process, or give this node its own directory", err)
	}
	return err
}

func (d *Directory) markDamaged(reason string) error {
	return d.disk.ReplaceFile(d.Path(DamagedFile), []byte(reason))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// WithChecksumLine gives a small file its second line.
func WithChecksumLine(line []byte) []byte {
	return fmt.Appendf(bytes.Clone(line), "\n%08x\n", crc32.Checksum(line, castagnoli))
}
