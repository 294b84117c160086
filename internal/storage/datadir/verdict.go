package datadir

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// Verdict is how far a log that has been replayed can be believed.
type Verdict struct {
	Doubt  string
	next   wal.Mark // where the log goes on from
	record doubtRecord
	seals  nodeSeals
	blank  *wal.BlankRun
}

// Judge tells evidence of loss, which stands until peers have proved each replica, from
// the mere want of a seal, which an operator may make good.
func (d *Directory) Judge(replayed *wal.Replay, lost string) (Verdict, error) {
	last := replayed.Last
	record, err := d.readDoubt(replayed)
	if err != nil {
		return Verdict{}, err
	}
	v := Verdict{next: last}
	if v.seals, err = d.findSeals(last, d.seal.place(), record.SealDir); err != nil {
		return Verdict{}, err
	}
	if replayed.Blank() {
		v.blank = &wal.BlankRun{Sequence: v.seals.furthest()}
	}
	loss := cmp.Or(lost, replayed.Loss(), v.seals.loss(last))
	if v.Doubt = cmp.Or(loss, sealDoubt(v.seals.own, last), d.seal.mayBeRestored()); v.Doubt != "" {
		// No disk syncs a million times a second, so the clock is ahead of any
		// sequence that an earlier jump and the syncs since could have reached.
		v.next = wal.Mark{Epoch: newEpoch(), Sequence: max(last.Sequence, v.seals.furthest(), uint64(time.Now().UnixMicro()))}
	}
	if loss != "" {
		v.record = record.afterLoss(loss)
	} else {
		v.record = record.afterStart(replayed.Replicas(false), last, v.next, replayed.Unfinished)
	}
	return v, nil
}

// FirstStart judges a new directory. Nothing on the machine can show that the node has promised
// nothing: it may have been rebuilt, and then given to init by mistake. So its replicas start as
// after a reboot, like any other old disk. That costs a cluster that is really new only a wait for all voters.
//
// The count of syncs starts from nothing, so that peers who have seen the node further along
// will say so. Creation itself takes one sync, and a higher count is what shows an earlier incarnation.
// Vouch must refuse a directory that follows one. It does not count as old, since the whole cluster may be new.
func (d *Directory) FirstStart(groups []cluster.GroupID) Verdict {
	v := Verdict{next: wal.Mark{Epoch: newEpoch()}}
	v.record = doubtRecord{Epochs: [2]uint64{v.next.Epoch, v.next.Epoch}, Unsealed: groups}
	if seal := d.sealOfEarlierIncarnation(); seal != "" {
		v.record.Unsealed = nil
		d.options.Logger.Warn("a seal shows that the node has run on this machine before, so vouch will refuse this directory; "+
			"if the whole cluster is new and some of its nodes cannot start, delete that seal, empty the directory and run this again", "seal", seal)
	}
	// The seal keeps its count, which shows any older disk to be old. The peers find theirs among those skipped.
	if count := d.seal.get().Sequence; count > 1 {
		v.next.Sequence, v.record.Skips = count-1, []guard.Skip{{From: 1, To: count}}
	}
	return v
}

func newEpoch() uint64 { return rand.Uint64() | 1 }

// ActOn acts on a verdict, around a call that starts the log. The checkpoint carries Suspect, and only once that is synced
// does the seal move, or another seal go. So no crash can leave a doubted replica looking
// trusted, or a replica that has lost something looking as if it lacked only a seal.
func (d *Directory) ActOn(v Verdict, startLog func(wal.Mark, wal.Seal, *wal.BlankRun) error) error {
	if err := d.writeDoubt(v.record); err != nil {
		return err
	}
	if err := startLog(v.next, d.seal, v.blank); err != nil {
		return err
	}
	if err := v.seals.removeOthers(); err != nil {
		return err
	}
	v.record.SealDir = d.seal.place()
	return d.writeDoubt(v.record)
}

// Skips are the counts of syncs that the log has jumped over for want of a seal.
func (v Verdict) Skips() []guard.Skip { return v.record.Skips }

// Fresh reports whether the log is as Init or Restore left it, which takes one sync.
func (v Verdict) Fresh() bool { return v.next.Sequence == 1 }

// KnowsOld reports whether a replica is known to have lost something.
func (v Verdict) KnowsOld(saved replica.Saved) bool {
	return v.record.knowsOld(saved.Group, saved.VoteState)
}

// WentBack reports whether it was, until an operator accepted the loss, and no leader has proved it since.
func (v Verdict) WentBack(saved replica.Saved) bool {
	return v.record.wentBack(saved.Group, saved.VoteState) && !v.Fresh()
}
