package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/transfer"
)

// Every close fails from some call onwards, for each call in turn. The store must neither panic nor
// try again for ever, and the next start must find right data.
func TestAFailedCloseEndsTheStoreWithAMessage(t *testing.T) {
	sender := openInMemory(t).Group(0)
	check(t, growTo(sender, 1, 50))
	source := must(sender.SnapshotStream())
	defer source.Close()
	var stream bytes.Buffer
	check(t, source.writeTo(&stream, func(uint64) bool { return true }))

	for failing := int64(1); ; failing++ {
		o, memory := newOptions(t), vfs.NewCrashableMem()
		o.FS = memory
		check(t, initEmpty(o, twoGroups))
		s, _ := open(t, o)
		check(t, errors.Join(extend(s, 0, 2, 20), growTo(s.Group(0), 1, 20), s.flush(), s.Close()))

		closesLeft := new(atomic.Int64)
		closesLeft.Store(failing)
		o.FS = closeFails{memory, closesLeft}
		err := startAndInstall(o, stream.Bytes())
		if err != nil && !errors.Is(err, syscall.EDQUOT) {
			t.Fatalf("from close %d on, the store gave %v", failing, err)
		} else if closesLeft.Load() > 0 {
			return
		}
		// A start that fails may leave Pebble's lock to the end of the process.
		o.FS = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		s, found := open(t, o)
		expectData(t, s.Group(0), growingData(found.Replicas[0].Applied.Index))
		check(t, s.Close())
	}
}

func startAndInstall(o Options, snapshot []byte) (err error) {
	s, _, err := Open(o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if err := errors.Join(extend(s, 0, 21, 30), growTo(s.Group(0), 20, 30), s.flush()); err != nil {
		return err
	}
	staged, err := s.receiveSnapshot(bytes.NewReader(snapshot), transfer.Offer{Founding: s.Founding()})
	if err != nil {
		return err
	}
	return s.Group(0).Install(staged)
}

// closeFails is a file system on which every close fails once a count has run out.
type closeFails struct {
	vfs.FS
	left *atomic.Int64
}

func (c closeFails) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.wrap(c.FS.Create(name, category))
}

func (c closeFails) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return c.wrap(c.FS.Open(name, options...))
}

func (c closeFails) OpenDir(name string) (vfs.File, error) { return c.wrap(c.FS.OpenDir(name)) }

func (c closeFails) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return closeFailsFile{file, c.left}, nil
}

type closeFailsFile struct {
	vfs.File
	left *atomic.Int64
}

func (f closeFailsFile) Close() error {
	if err := f.File.Close(); err != nil || f.left.Add(-1) > 0 {
		return err
	}
	return &fs.PathError{Op: "close", Err: syscall.EDQUOT}
}
