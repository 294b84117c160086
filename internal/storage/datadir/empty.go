package datadir

import (
	"fmt"
	"slices"
	"strings"
)

// Contents returns those of a directory's names that keep it from counting as empty. A fresh volume
// may hold lost+found, and hidden names such as .snapshot. Holdfast never touches either.
func Contents(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "lost+found" || strings.HasPrefix(name, ".") })
}

// checkOwnOrEmpty refuses a directory that Holdfast has not claimed, unless it is empty. A node deletes
// what it finds under its own names, so this comes before anything else is done there.
func (d *Directory) checkOwnOrEmpty() error {
	if d.Has(IdentityFile, UnfinishedFile) {
		return nil
	}
	if d.Has(LogDir, DataDir) {
		return fmt.Errorf("it already holds data, but it has no %s file, so nothing says whose that is; check --data, or empty it to rebuild the node from its peers", IdentityFile)
	}
	names, err := d.disk.List(d.options.Dir)
	if err != nil {
		return err
	}
	if names = slices.DeleteFunc(Contents(names), d.isLeftover); len(names) > 0 {
		return fmt.Errorf("it is not empty (it holds %q), and is no node's; check --data, or give an empty directory", slices.Min(names))
	}
	return nil
}

// isLeftover knows what an interrupted claim leaves, and what stays when an operator deletes only the log, the data and the identity.
func (d *Directory) isLeftover(name string) bool {
	if name == StagingDir || name == ArchiveDir {
		inside, err := d.disk.List(d.Path(name))
		return err == nil && len(inside) == 0
	}
	files := []string{lockFile, IdentityFile, UnfinishedFile, DamagedFile, DoubtFile, acceptedFile, WitnessFile, SteadyFile, ExtentFile, BarFile, descriptionFile, knownKeysFile, retiredKeysFile}
	prefixes := []string{"damaged-", GivenUpPrefix, GivenUpDataPrefix, UnlistedPrefix, DisputedPrefix, CondemnedPrefix, MismatchPrefix, RecordPrefix, BallotPrefix}
	return slices.Contains(files, strings.TrimSuffix(name, ".new")) ||
		slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}
