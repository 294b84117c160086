package faultfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A snapshot's spool is read in this way while it is written.
func TestAReaderSeesWritesThatAreNotYetDurable(t *testing.T) {
	disk, path := New(), filepath.Join(t.TempDir(), "spool")
	writer, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	writer.Write([]byte("synced, "))
	writer.Sync()
	writer.Write([]byte("and held"))
	reader, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	seen := make([]byte, 9)
	if _, err := reader.ReadAt(seen, 2); string(seen) != "nced, and" || err != nil {
		t.Errorf("the reader sees %q; %v", seen, err)
	}
	if durable, _ := os.ReadFile(path); string(durable) != "synced, " {
		t.Errorf("the disk holds %q", durable)
	}
}
