package faultfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
