package lab

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const imageKeyFile = "key"

// SaveImage kills every node, and keeps their disks and their key in a new directory, for Options.Image.
func (c *Cluster) SaveImage(image string) error {
	draft, err := os.MkdirTemp(filepath.Dir(image), filepath.Base(image)+".new-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	save := func(n *Node) error { return cloneDisk(n.DataDir, filepath.Join(draft, n.Name)) }
	if err := cmp.Or(each(c.Nodes(), (*Node).Kill), each(c.Nodes(), save), copyKey(c.KeyFile, filepath.Join(draft, imageKeyFile))); err != nil {
		return err
	}
	return os.Rename(draft, image)
}

func copyKey(from, to string) error {
	key, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, key, 0o600)
}

// cloneDisk copies the disk of a node that is not running. Pebble never changes a table, so those are shared if they can be.
func cloneDisk(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch source, target := filepath.Join(from, name), filepath.Join(to, name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case filepath.Ext(name) == ".sst":
			return vfs.LinkOrCopy(vfs.Default, source, target)
		default:
			return vfs.Copy(vfs.Default, source, target)
		}
	})
}
