package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/storage/wal"
)

// A seal is named after its node and the path of its data directory. A node that has been
// served from another path, or with another seal directory, has therefore left a seal that
// matches an old copy of its data. So each start reads all the node's seals that it can
// find, believes the one that is furthest along, and then removes all but its own.

// foundSeal is a seal's file as it was read.
type foundSeal struct {
	wal.Mark
	file, dataDir string
}

// nodeSeals are the seals of one node.
type nodeSeals struct {
	own    wal.Mark
	others []foundSeal
}

func readSeal(file string) foundSeal {
	content, _ := os.ReadFile(file)
	if len(content) < sealBytes {
		return foundSeal{file: file}
	}
	at := wal.Mark{Epoch: binary.NativeEndian.Uint64(content), Sequence: binary.NativeEndian.Uint64(content[8:])}
	return foundSeal{Mark: at, file: file, dataDir: string(content[sealBytes:])}
}

// findSeals looks in the present seal directory and the former one, for a log that ends at last.
// It fails if the node is running from another directory, whose seal could not be removed safely.
func (d *Directory) findSeals(last wal.Mark, present, former string) (seals nodeSeals, err error) {
	if present != "" {
		seals.own = readSeal(filepath.Join(present, SealName(d.options))).Mark
	}
	for _, other := range d.sealsOfSameName(present, former) {
		// A seal that may be a namesake's is heeded only by a node that is in doubt anyway.
		switch running := sealInUse(other.file); {
		case !d.isThisNode(other.dataDir, !running && sealDoubt(seals.own, last) != ""):
		case running:
			return seals, fmt.Errorf("node %s is already running from %s; check --data, or stop that process", d.options.Node, other.dataDir)
		default:
			seals.others = append(seals.others, other)
		}
	}
	return seals, nil
}

// sealsOfSameName lists the seals, other than its own, that are this node's or a namesake's.
func (d *Directory) sealsOfSameName(present, former string) (others []foundSeal) {
	name := SealName(d.options)
	var ownFile os.FileInfo
	if present != "" {
		ownFile, _ = os.Stat(filepath.Join(present, name))
	}
	for _, dir := range slices.Compact([]string{present, former}) {
		entries, _ := os.ReadDir(dir) // a reboot may have removed it
		for _, entry := range entries {
			if n := entry.Name(); len(n) != len(name) || !strings.HasPrefix(n, d.options.Node+"-") || !strings.HasSuffix(n, ".seal") {
				continue
			}
			other := readSeal(filepath.Join(dir, entry.Name()))
			if info, err := os.Stat(other.file); err == nil && !os.SameFile(info, ownFile) {
				others = append(others, other)
			}
		}
	}
	return others
}

// checkNoOtherIncarnation is for vouch. A directory that init has made matches its own seal, so no start heeds a seal that
// may be a namesake's. But it may as well be of this node's earlier incarnation, whose directory was still there when init ran.
// For a log that has no seal and ends at last, any seal that is further along may be, though its directory has only known other keys.
func (d *Directory) checkNoOtherIncarnation(last wal.Mark, unsealed bool, present, former string) error {
	for _, other := range d.sealsOfSameName(present, former) {
		theirs, _ := d.identityOf(other.dataDir)
		mayBeLater := other.Sequence > last.Sequence && theirs.Cluster == d.identity.Cluster && !sealInUse(other.file)
		if unsealed && mayBeLater || !unsealed && other.Sequence > 1 && d.isThisNode(other.dataDir, true) {
			advice := "delete the seal " + other.file
			if !unsealed {
				advice = "start this node once, so that its key shows that, or " + advice
			}
			return fmt.Errorf("refusing to vouch for it, since it may lack acknowledged writes: a node of this name has run from %s; "+
				"if that was of another cluster, %s", other.dataDir, advice)
		}
	}
	return nil
}

// isThisNode reports whether a data directory is this node's, and not that of a namesake in
// another cluster on the machine. If the directory is gone, or has yet to record its cluster's
// key, nothing says which, and the answer is the given one. Otherwise the two must have known a key in common.
func (d *Directory) isThisNode(dir string, ifUnknown bool) bool {
	theirs, sound := d.identityOf(dir)
	switch {
	case sound && (theirs.Cluster != d.identity.Cluster || theirs.Node != d.identity.Node):
		return false
	case !sound || theirs.KeyDigest == "" || d.identity.KeyDigest == "":
		return ifUnknown
	}
	ours := d.ownKeys()
	return slices.ContainsFunc(d.keysKnownTo(dir, theirs), func(digest string) bool { return slices.Contains(ours, digest) })
}

// sealOfEarlierIncarnation returns the file of a seal that shows, to Init or Restore, that the node may have been served before.
func (d *Directory) sealOfEarlierIncarnation() string {
	if d.seal.get().Sequence > 1 {
		return d.seal.file.Name()
	}
	seals, _ := d.findSeals(wal.Mark{}, d.seal.place(), "") // a new directory has no key, so no running node is taken for this one
	for _, other := range seals.others {
		// If that directory is still there, the first start has the key, which says whether it is this node'dir.
		if _, sound := d.identityOf(other.dataDir); !sound && other.Sequence > 1 {
			return other.file
		}
	}
	return ""
}

// furthest is the highest count of syncs that any of the seals has.
func (seals nodeSeals) furthest() uint64 {
	furthest := seals.own.Sequence
	for _, other := range seals.others {
		furthest = max(furthest, other.Sequence)
	}
	return furthest
}

// loss says which seal shows that the node has gone on beyond a log that ends at last, if
// any does. A new epoch counts on from above the old one, so a later history is ahead too.
func (seals nodeSeals) loss(last wal.Mark) string {
	if seals.own.Epoch != 0 && seals.own.Sequence > last.Sequence {
		return sealDoubt(seals.own, last)
	}
	for _, other := range seals.others {
		if other.Sequence > last.Sequence {
			return fmt.Sprintf("the node has since run from %s, with the seal %s, so this is an old copy", other.dataDir, other.file)
		}
	}
	return ""
}

// removeOthers durably removes every seal but the node's present one.
func (seals nodeSeals) removeOthers() error {
	for _, other := range seals.others {
		err := removeSeal(other.file)
		if err == nil {
			err = syncSystemDir(filepath.Dir(other.file))
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("an earlier seal of this node would vouch for an old copy of its data: %w; delete it, and start again", err)
		}
	}
	return nil
}

// checkSealIsOutside refuses a seal directory that every copy of the data would take along,
// whatever links or mounts lead to it.
func checkSealIsOutside(o Options) error {
	data, err := os.Stat(o.Dir)
	if err != nil || o.SealDir == "" {
		return nil
	}
	for dir := o.SealDir; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if target, err := filepath.EvalSymlinks(dir); err == nil {
			dir = target
		}
		if info, err := os.Stat(dir); err == nil && os.SameFile(info, data) {
			return fmt.Errorf("--seal-dir %s is inside it, so an old copy would bring a seal that matches; name a place outside, or leave the flag out", o.SealDir)
		}
	}
	return nil
}
