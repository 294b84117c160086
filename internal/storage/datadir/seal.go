package datadir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/storage/osfs"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

const (
	sealBytes = int(unsafe.Sizeof(sealWords{}))
	// OrphanAge spares the seals of directories that are still being created.
	OrphanAge = 10 * time.Minute
)

// seal records how far the log was synced, outside the data directory, where a
// rollback of that directory cannot reach. A nil seal records nothing.
//
// Its file holds sealWords, then the path of the data directory. It is mapped,
// so on tmpfs an update is a store to memory that outlives the process.
type seal struct {
	file   *os.File
	mapped []byte
	words  *sealWords
	// durable is set if the file is on a real volume. It then never vouches, but is
	// synced all the same, so that after a power cut it still shows an old log to be old.
	durable bool

	mu      sync.Mutex // orders the changes of the words
	dropped bool
}

type sealWords struct {
	epoch, sequence atomic.Uint64
}

// openSeal opens or creates a node's seal. If the default place is unusable the
// node runs without one, which is safe: it is then suspect after each restart.
func openSeal(o Options) (*seal, error) {
	var s *seal
	dir, err := sealDirOf(o)
	if err == nil {
		s, err = mapSeal(dir, o)
	}
	if err != nil && o.SealDir != "" {
		return nil, fmt.Errorf("open the seal in %s: %w", o.SealDir, err)
	} else if err != nil {
		o.Logger.Warn("there is no place for the seal, so this node will wait for its peers after every restart; give a --seal-dir that is in memory", "reason", err)
	}
	return s, nil
}

func sealDirOf(o Options) (string, error) {
	if o.SealDir != "" {
		return o.SealDir, nil
	}
	return defaultSealDir()
}

func SealName(o Options) string {
	digest := sha256.Sum256([]byte(o.Dir))
	return fmt.Sprintf("%s-%x.seal", o.Node, digest[:12])
}

func defaultSealDir() (string, error) {
	if !osfs.InMemory(osfs.MemoryDir) {
		return "", errors.New("the system has no tmpfs at /dev/shm")
	}
	dir := filepath.Join(osfs.MemoryDir, fmt.Sprintf("holdfast-%d", os.Getuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	// Anyone may create names in osfs.MemoryDir, and whoever can write a seal can
	// vouch for a disk.
	info, err := os.Lstat(dir)
	if err != nil {
		return "", err
	}
	if !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return "", fmt.Errorf("%s belongs to another user", dir)
	}
	return dir, nil
}

func mapSeal(dir string, o Options) (_ *seal, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, SealName(o)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = file.Close() // the first error is the one that explains
		}
	}()
	_ = unix.Flock(int(file.Fd()), unix.LOCK_SH) // only for sealInUse, so a filesystem without locks will do
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() < int64(sealBytes) {
		if o.SealDir == "" {
			RemoveOrphanSeals(dir)
		}
		// Writing reserves the page. A store to an unreserved one could raise SIGBUS.
		if _, err := file.Write(append(make([]byte, sealBytes), o.Dir...)); err != nil {
			return nil, err
		}
		if err := errors.Join(file.Sync(), syncSystemDir(dir)); err != nil {
			return nil, err
		}
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, sealBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &seal{file: file, mapped: mapped, words: (*sealWords)(unsafe.Pointer(&mapped[0])), durable: !osfs.InMemory(dir)}, nil
}

// sealInUse reports whether a running process keeps a seal.
func sealInUse(name string) bool {
	file, err := os.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func syncSystemDir(name string) error {
	dir, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// RemoveOrphanSeals removes the seals of data directories that are gone. A
// mistake here, either way, costs no safety, so errors are ignored.
func RemoveOrphanSeals(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.seal"))
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()) < OrphanAge {
			continue
		}
		if _, err := os.Stat(readSeal(path).dataDir); errors.Is(err, os.ErrNotExist) {
			_ = removeSeal(path)
		}
	}
}

// place returns the directory that the seal is in, or "" if there is no seal.
func (s *seal) place() string {
	if s == nil {
		return ""
	}
	return filepath.Dir(s.file.Name())
}

func (s *seal) get() wal.Mark {
	if s == nil {
		return wal.Mark{}
	}
	return wal.Mark{Epoch: s.words.epoch.Load(), Sequence: s.words.sequence.Load()}
}

func (s *seal) Set(m wal.Mark) error {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	if s.dropped {
		m.Epoch = 0
	}
	if s.words.epoch.Load() != m.Epoch {
		s.words.epoch.Store(0) // a crash must not pair the old epoch with the new sequence
	}
	s.words.sequence.Store(m.Sequence)
	s.words.epoch.Store(m.Epoch)
	s.mu.Unlock()
	if s.durable {
		return os.NewSyscallError("sync the seal", unix.Msync(s.mapped, unix.MS_SYNC))
	}
	return nil
}

// DropSeal ends the seal's word for the log, as a reboot does, whatever is synced afterwards. It waits for no disk.
func (d *Directory) DropSeal() {
	if s := d.seal; s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dropped = true
		s.words.epoch.Store(0)
	}
}

// sealDoubt says why a seal at one mark does not vouch for a log that ends at last. The log
// may be ahead, by a frame that was written but never acknowledged.
func sealDoubt(sealed, last wal.Mark) string {
	switch {
	case sealed.Epoch == 0:
		return "there is no seal, as after a reboot"
	case sealed.Epoch != last.Epoch:
		return "the seal belongs to another history of this directory"
	case sealed.Sequence > last.Sequence:
		return fmt.Sprintf("the log is %d syncs behind its seal: it was rolled back or cut short", sealed.Sequence-last.Sequence)
	}
	return ""
}

// mayBeRestored says why a seal cannot vouch, however well it matches. One snapshot of a
// machine's volumes takes both the log and such a seal, and nothing shows that it was put back.
func (s *seal) mayBeRestored() string {
	if s == nil || !s.durable {
		return ""
	}
	return "the seal is on a volume, which may have been restored along with the data; give a --seal-dir that is in memory"
}

// willBeInMemory is inMemory for a directory that may have yet to be made.
func willBeInMemory(dir string) bool {
	if _, err := os.Stat(dir); err != nil && dir != filepath.Dir(dir) {
		return willBeInMemory(filepath.Dir(dir))
	}
	return osfs.InMemory(dir)
}

func (s *seal) close() error {
	if s == nil {
		return nil
	}
	return errors.Join(unix.Munmap(s.mapped), s.file.Close())
}

// OpenSeal opens or creates the directory's seal.
func (d *Directory) OpenSeal() (err error) {
	d.seal, err = openSeal(d.options)
	return err
}

// CloseSeal must wait until the log takes no more writes.
func (d *Directory) CloseSeal() error { return d.seal.close() }

// SealMisplaced reports whether the seal is on a volume, where it cannot vouch, although the system has memory for it.
func (d *Directory) SealMisplaced() bool {
	return d.seal.mayBeRestored() != "" && osfs.InMemory(osfs.MemoryDir)
}
