package datadir

import (
	"fmt"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Founding says what the directory's data began as. It never blocks.
func (d *Directory) Founding() cluster.Founding { return cluster.Founding(d.founding.Load()) }

// AdoptFounding checks the founding of a peer's snapshot or entries before they are written. A
// directory that began empty takes the first founding that it is given. Any other is refused.
func (d *Directory) AdoptFounding(theirs cluster.Founding) error {
	if theirs == d.Founding() {
		return nil
	}
	d.identityMu.Lock()
	defer d.identityMu.Unlock()
	id := d.identity
	switch {
	case !id.Founding.Admits(theirs):
		return fmt.Errorf("its data comes from %s, and the receiver's from %s", theirs, id.Founding)
	case id.Founding != cluster.FoundingUnknown || theirs == cluster.FoundingUnknown:
		return nil
	}
	id.Founding = theirs
	return d.use(func() error { return d.recordIdentity(id) })
}
