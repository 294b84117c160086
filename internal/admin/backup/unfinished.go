package backup

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// occupants returns the names that keep dir from counting as empty.
func occupants(dir string) ([]string, error) {
	names, err := files.List(dir)
	if i := slices.Index(names, claimName); i >= 0 && files.IsRemote(dir) { // some stores go on listing a prefix that has been emptied
		if inside, unlisted := files.List(claimPath(dir)); unlisted == nil && len(inside) == 0 {
			names = slices.Delete(names, i, i+1)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot tell whether %s is empty: %w", dir, err)
	}
	return datadir.Contents(names), nil
}

func checkEmpty(dir string) error {
	names, err := occupants(dir)
	if len(names) > 0 {
		return fmt.Errorf("%s is not empty; give each backup a directory of its own", files.Join(dir))
	}
	return err
}

const claimName = "IN-PROGRESS"

func claimPath(dir string) string { return files.Join(dir, claimName) }

// claim makes dir, and keeps out another command that found it empty at the same time. The caller must unclaim it.
func claim(dir string) error {
	if err := files.MakeDir(dir); err != nil {
		return err
	}
	if err := makeClaim(dir); err != nil {
		return cmp.Or(checkEmpty(dir), err)
	}
	if names, err := occupants(dir); err != nil || len(names) > 1 {
		return errors.Join(cmp.Or(err, checkEmpty(dir)), unclaim(dir))
	}
	return nil
}

func makeClaim(dir string) error {
	if files.IsRemote(dir) { // it has no directories
		return files.Create(files.Join(claimPath(dir), "claim"), []byte(rand.Text()))
	}
	return os.Mkdir(claimPath(dir), 0o700)
}

func unclaim(dir string) error { return files.RemoveAll(claimPath(dir)) }

// plan is what the first run of a backup leaves for those that resume it. It is never rewritten.
type plan struct {
	Begun  time.Time `json:"begun"`
	Groups int       `json:"groups"`        // at the cluster's birth
	Era    uint64    `json:"era,omitempty"` // see eraOf
}

// receipt says that a group's file was saved whole and checked, and which cluster it came from.
type receipt struct {
	contents
	Birth   cluster.Birth `json:"birth"`
	Cut     entry.Cut     `json:"cut,omitzero"`
	Edition int           `json:"edition,omitempty"`
}

func planPath(dir string) string { return files.Join(claimPath(dir), "plan.json") }

func receiptPath(dir string, group int) string {
	return files.Join(claimPath(dir), fmt.Sprintf("group-%05d.json", group))
}

// unfinished is a backup without a manifest, which only this process may write to.
type unfinished struct {
	plan
	dir  string
	lock *os.File // nil in object storage, which has no locks
}

// begin starts a backup in a directory that is empty or missing.
func begin(dir string, p plan) (*unfinished, error) {
	if err := claim(dir); err != nil {
		return nil, err
	}
	if err := saveJSON(planPath(dir), p); err != nil {
		return nil, errors.Join(err, unclaim(dir))
	}
	return openUnfinished(dir, false)
}

// openUnfinished locks the plan. The system drops that lock however the process ends.
func openUnfinished(dir string, resuming bool) (*unfinished, error) {
	u := &unfinished{dir: dir}
	text, err := files.Read(planPath(dir))
	if err == nil && !files.IsRemote(dir) {
		u.lock, err = os.OpenFile(planPath(dir), os.O_RDWR, 0)
	}
	if err != nil {
		return nil, cmp.Or(checkUnfinished(dir), fmt.Errorf("%s is not empty, and holds no backup that can be resumed: %w", dir, err))
	}
	if u.lock != nil {
		err = unix.Flock(int(u.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		text, _ = io.ReadAll(u.lock) // its last holder may just have emptied it
	}
	switch {
	case errors.Is(err, unix.EWOULDBLOCK):
		err = fmt.Errorf("another backup is still writing to %s", dir)
	case err != nil && resuming: // a first run needs no lock where nothing can resume it
		err = fmt.Errorf("cannot lock %s, so the backup cannot be resumed on this filesystem: %w", planPath(dir), err)
	case json.Unmarshal(text, &u.plan) != nil:
		err = fmt.Errorf("%s is damaged; begin again in an empty directory", planPath(dir))
	default:
		err = checkUnfinished(dir) // under the lock, since its last holder may just have finished
	}
	if err != nil {
		u.lock.Close()
		return nil, err
	}
	return u, nil
}

func checkUnfinished(dir string) error {
	if err := files.Check(files.Join(dir, manifestName)); !errors.Is(err, os.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("the backup in %s is finished; give each backup a directory of its own", dir))
	}
	return nil
}

// receipts returns those of earlier runs, by group. One that cannot be read costs only another copy.
func (u *unfinished) receipts(groups []int) map[int]receipt {
	found := map[int]receipt{}
	for _, group := range groups {
		var r receipt
		if text, err := files.Read(receiptPath(u.dir, group)); err == nil && json.Unmarshal(text, &r) == nil && r.Birth != 0 {
			found[group] = r
		}
	}
	return found
}

// close unlocks the directory. It removes the claim if there is nothing to resume, so that a
// run which saved nothing can simply be repeated.
func (u *unfinished) close() {
	names, _ := occupants(u.dir) // if that fails, the claim stays
	if len(names) == 1 || slices.Contains(names, manifestName) {
		// Without a plan nobody can resume. The rest waits for the lock to close, since NFS keeps an open file's directory.
		_ = files.Remove(planPath(u.dir))
		defer unclaim(u.dir)
		_ = u.lock.Truncate(0) // for a rival that has opened the plan already
	}
	u.lock.Close()
}

func isResumable(dir string) bool {
	return files.Check(planPath(dir)) == nil && checkUnfinished(dir) == nil
}

// withResumeAdvice adds the next step to an error, if dir holds a backup that can be resumed.
func withResumeAdvice(err error, dir string) error {
	if !isResumable(dir) {
		return err
	}
	return fmt.Errorf("%w; `holdfast backup --resume` goes on with what is there", err)
}
