package datadir

import (
	"cmp"

	"github.com/tarrow/holdfast/internal/storage/wal"
)

// HasLoss reports whether evidence stands that the log has lost something.
func (d *Directory) HasLoss() bool { return d.doubt.Loss != "" }

// HasEverAcceptedLoss reports whether AcceptLoss or AcceptEmpty has been called on the directory.
func (d *Directory) HasEverAcceptedLoss() bool { return d.Has(acceptedFile) }

// BreakSeal makes the next start one without a seal.
func (d *Directory) BreakSeal() error { return d.seal.Set(wal.Mark{}) }

// AcceptLoss forgets the evidence of loss, and the counts of syncs that the log has skipped.
func (d *Directory) AcceptLoss() error {
	record := d.doubt
	record.Loss, record.Skips, record.Accepted = "", nil, true
	return cmp.Or(d.ensureExtent(), d.writeDoubt(record), d.disk.ReplaceFile(d.Path(acceptedFile), nil))
}

// AcceptEmpty leaves the word that TakeAcceptedLoss reports.
func (d *Directory) AcceptEmpty() error {
	if _, err := d.SealDirThatVouches(); err != nil {
		return err
	}
	return cmp.Or(d.ensureExtent(), d.disk.ReplaceFile(d.Path(acceptedFile), nil))
}

// ensureExtent gives a node that has lost its extent that of its cluster file.
func (d *Directory) ensureExtent() error {
	return d.SetExtent(cmp.Or(d.extent, len(d.options.Roster)))
}

// HasAcceptedLoss reports whether some replica that Open found counts only because of AcceptLoss.
func (d *Directory) HasAcceptedLoss() bool { return d.doubt.Accepted }

// TakeAcceptedLoss reports whether an operator has accepted the loss of the replicas that are empty. It says so
// only once, so that the word covers one process and no later loss. An image of the disk may still hold the word long
// afterwards, so it counts only if the seal has vouched for this start, whose doubt is given.
func (d *Directory) TakeAcceptedLoss(doubt string) bool {
	content, err := d.disk.ReadFile(d.Path(acceptedFile))
	if err != nil || len(content) > 0 || d.disk.ReplaceFile(d.Path(acceptedFile), []byte("taken\n")) != nil {
		return false
	}
	if doubt != "" {
		d.options.Logger.Warn("an accepted loss does not cover this node's empty replicas; if they wait, run vouch --accept-loss again, with the same --seal-dir", "reason", doubt)
	}
	return doubt == ""
}
