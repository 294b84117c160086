// Package files reads and writes the files of backups and histories. A path is local, or else a URL such as
// s3://bucket/prefix. A file is whole and durable once it can be seen, and is never changed in place.
//
// It imports nothing of the module.
package files

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// PartialSuffix ends the name of a local file that is still being written.
const PartialSuffix = ".partial"

const scheme = "s3://"

// IsRemote reports whether a path is in object storage.
func IsRemote(path string) bool { return strings.HasPrefix(path, scheme) }

// CheckURL refuses an s3:// URL that has credentials or options, as other tools take them. It does not quote the URL, which may hold a secret.
func CheckURL(path string) error {
	rest, remote := strings.CutPrefix(path, scheme)
	if bucket, _, _ := strings.Cut(rest, "/"); remote && (bucket == "" || strings.ContainsAny(bucket, ":@") || strings.Contains(rest, "?")) {
		return errors.New("write a URL as s3://BUCKET/PREFIX, with no ?, and give the endpoint, the region and the credentials in the environment")
	}
	return nil
}

// Join is filepath.Join for both kinds of path.
func Join(dir string, names ...string) string {
	if rest, remote := strings.CutPrefix(dir, scheme); remote {
		return scheme + path.Join(rest, path.Join(names...))
	}
	return filepath.Join(dir, filepath.Join(names...))
}

// Open fails with fs.ErrNotExist if there is no such file.
func Open(path string) (io.ReadCloser, error) {
	if IsRemote(path) {
		return openObject(path)
	}
	return os.Open(path)
}

// Check fails as Open would.
func Check(path string) error {
	file, err := Open(path)
	if err != nil {
		return err
	}
	return file.Close()
}

// Read returns the whole of a file.
func Read(path string) ([]byte, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// List returns the names in a directory, in order. One that is missing has none.
func List(dir string) (names []string, _ error) {
	if IsRemote(dir) {
		return listObjects(dir)
	}
	found, err := os.ReadDir(filepath.Clean(dir))
	for _, entry := range found {
		names = append(names, entry.Name())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// Remove deletes a file, or an empty directory, if it is there.
func Remove(path string) error {
	if IsRemote(path) {
		return removeObject(path)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RemoveAll deletes a directory that has only files in it.
func RemoveAll(dir string) error {
	names, err := List(dir)
	for _, name := range names {
		err = cmp.Or(err, Remove(Join(dir, name)))
	}
	if err != nil || IsRemote(dir) {
		return err
	}
	return Remove(dir)
}

// Save makes or replaces a file with what write gives it, unless that fails.
func Save(path string, write func(io.Writer) error) error {
	if IsRemote(path) {
		return saveObject(path, write)
	}
	file, err := os.OpenFile(path+PartialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file) // it keeps an error, which write may drop
	err = write(out)
	if err := errors.Join(cmp.Or(out.Flush(), err), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// Create makes a file, and its directory, but none above that. It fails with fs.ErrExist if the file is there with other contents. So
// of two rivals only one succeeds, and a call whose outcome was not learnt can be repeated.
func Create(path string, contents []byte) error {
	create := createFile
	if IsRemote(path) {
		create = createObject
	}
	err := create(path, contents)
	if errors.Is(err, fs.ErrExist) {
		if found, unread := Read(path); unread != nil {
			return unread
		} else if string(found) != string(contents) {
			return err
		}
	} else if err != nil {
		return err
	}
	if IsRemote(path) {
		return nil
	}
	return SyncDir(filepath.Dir(path))
}

func createFile(path string, contents []byte) error {
	if err := makeOneDir(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+PartialSuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Link(file.Name(), path) // unlike a rename, it replaces nothing
}

// MakeDir creates a directory, and any missing parents, durably. Object storage needs none.
func MakeDir(path string) error {
	if IsRemote(path) {
		return nil
	}
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return makeOneDir(path)
}

func makeOneDir(path string) error {
	if err := os.Mkdir(path, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// SyncDir makes the changes to a directory's names durable.
func SyncDir(path string) error {
	if IsRemote(path) {
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
