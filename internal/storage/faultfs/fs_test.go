package faultfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/bubble"
)

func TestOnlySyncedDataIsSafe(t *testing.T) {
	const size = 128 * sectorBytes
	disk, path := New(), filepath.Join(t.TempDir(), "file")
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	write := func(letter string) {
		if _, err := file.WriteAt(bytes.Repeat([]byte(letter), size), 0); err != nil {
			t.Fatal(err)
		}
	}
	onDisk := func(letter string) int {
		content, _ := os.ReadFile(path)
		return bytes.Count(content, []byte(letter))
	}
	if write("a"); onDisk("a") != 0 || file.Sync() != nil || onDisk("a") != size {
		t.Fatal("a write must reach the disk with its sync, and no sooner")
	}
	disk.FailNextSync()
	if write("b"); !errors.Is(file.Sync(), syscall.EIO) || file.Sync() != nil || onDisk("b") != 0 {
		t.Fatal("a failed sync must lose its data, and the next must succeed")
	}
	write("c")
	if disk.PowerCut(); onDisk("a") == 0 || onDisk("c") == 0 {
		t.Fatal("a power cut must tear the unsynced write")
	}
}

func TestFilesShareALimitedThroughput(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) { // whose clock moves only in sleeps
		disk := New()
		// save writes a file, and returns how long that took.
		save := func(name string, size int) time.Duration {
			began := time.Now()
			file, err := disk.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified)
			if err == nil {
				_, err = file.Write(make([]byte, size))
				err = errors.Join(err, file.Sync(), file.Close())
			}
			if err != nil {
				t.Error(err)
			}
			return time.Since(began)
		}
		disk.SetThroughput(4 * turnBytes)
		var large time.Duration
		var writing sync.WaitGroup
		writing.Go(func() { large = save("large", 8*turnBytes) })
		synctest.Wait()
		small := save("small", turnBytes)
		writing.Wait()
		if small != 750*time.Millisecond+syncLatency || large != 2250*time.Millisecond+syncLatency {
			t.Errorf("at four turns a second, a write of one turn took %v beside one of eight, which took %v", small, large)
		}
		if disk.SetThroughput(0); save("unlimited", 8*turnBytes) != 0 {
			t.Error("the limit outlasted its removal")
		}
	})
}
