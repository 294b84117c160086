package importer

import (
	"bytes"
	"cmp"
	"time"
)

// mostAttempts is how often a key may change in the target between a comparison and the write that follows it.
const mostAttempts = 20

// These say why a key was left as it is.
const (
	foreignValue = "the target has a value that this import did not write, which was left as it is"
	foreignCopy  = "the source has dropped it, but " + foreignValue + "; delete it there if it is stale"
	deletedCopy  = "its copy was deleted in the target, and was not brought back; to copy it again, run the import once with another --state"
	restlessCopy = "it keeps changing in the target, as when its fields expire; delete it there and run the import again"
)

// plan says whether a key that has been read on both sides is to be written. If not, it reports any difference.
func (im *importer) plan(w *rewrite) (write bool, _ error) {
	key, have, want := w.key, w.have, w.want
	if im.Follow && want.stream != nil {
		im.streams.Store(key, true)
	} else if have.stream != nil {
		im.streams.Delete(key)
	}
	if err := cmp.Or(want.unread, have.unread); err != nil {
		im.report.keyProblem(key, "it cannot be compared: "+err.Error())
		return false, nil
	}
	if obstacle := want.obstacle(key); obstacle != "" {
		defer im.report.keyProblem(key, obstacle)
		if im.differences != nil {
			return false, nil
		}
		want.discard() // an earlier copy of it would be stale
	}
	want.mendStream()
	soon := time.Now().Add(clockSlack).UnixMilli()
	equal := have.digest() == want.digest()
	w.settled = equal || have.digestAt(soon) == want.digestAt(soon)
	switch {
	case im.differences != nil:
		return im.differences.plan(w, im.report), nil
	case !im.VerifyOnly:
		return im.planByRecord(w, equal)
	case w.settled:
	case have.absent():
		im.report.keyProblem(key, "the target lacks it")
	default:
		im.report.keyProblem(key, "the target has another value or deadline")
	}
	return false, nil
}

func (im *importer) planByRecord(w *rewrite, equal bool) (write bool, _ error) {
	known, err := im.ledger.record(w.key)
	if err != nil {
		return false, err
	}
	untouched := known.explains(w.have) || known.explainsFormerly(w.have, w.want) || known == nil && w.have.absent()
	if w.dropped = false; untouched && w.have.absent() {
		deleted, err := im.ledger.hasTombstone(w.key)
		if err != nil {
			return false, err
		}
		w.dropped = deleted || known.beginsWithCopy()
	}
	switch {
	case im.audit != nil:
		if untouched && !w.have.absent() || w.dropped {
			im.audit.count(w)
		}
		return false, nil
	case equal:
		return false, im.noteEqual(w, known, untouched)
	case untouched && w.attempts < mostAttempts:
		return true, nil
	case untouched:
		im.report.keyProblem(w.key, restlessCopy)
	case w.have.absent():
		im.report.keyProblem(w.key, deletedCopy)
		return false, nil
	case w.settled && w.want.absent():
	case w.want.absent():
		im.report.keyProblem(w.key, foreignCopy)
	default:
		im.report.keyProblem(w.key, foreignValue)
	}
	// The user takes the source's value for a listed key by deleting the target's.
	if absent := new(value); !known.explains(absent) {
		err = im.ledger.setRecord(w.key, append(known, recordOf(absent)...))
	}
	return false, err
}

// noteEqual brings the record of a key that is the same on both sides up to date. One that the import did not
// write is recorded too, so that it is listed if the source drops it.
func (im *importer) noteEqual(w *rewrite, known record, untouched bool) error {
	if w.applied = w.tried; w.applied {
		im.reportOutcome(w)
	}
	var now record
	if !w.have.absent() {
		if now = recordOf(w.have); !untouched {
			now = now.disowned()
		}
	}
	if now != nil && known != nil && bytes.Equal(now, known) {
		return nil
	}
	return im.ledger.setRecord(w.key, now)
}
