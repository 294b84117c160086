package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

const (
	// MaxSkips bounds the doubtRecord when a doubt begins. A peer is a witness only of the last process that it heard.
	MaxSkips = 16
	// maxSkipsInDoubt bounds it while a doubt lasts.
	maxSkipsInDoubt = 1024
)

// doubtRecord is the content of doubtFile. The log says that a replica is suspect, and
// this says whether a missing seal is the only reason, which is all that Vouch may overrule.
//
// It lists what is allowed, and not what is forbidden. So if it is lost or damaged, or a
// program that does not know it has doubted the log since, Vouch can only do less. Loss is the
// exception, so a record that is damaged or missing is taken to have held one.
type doubtRecord struct {
	// Epochs are those of the log that Unsealed and Skips describe. The record is written
	// before the checkpoint that changes the epoch, so it names both.
	Epochs [2]uint64 `json:"epochs"`
	// Unsealed are the suspect replicas that were trusted until the seal went missing.
	Unsealed []cluster.GroupID `json:"unsealed,omitempty"`
	// Torn are those that would be among them, if the log's last write had been whole. A power cut
	// tears a write that was never acknowledged, so that is no evidence of loss. But damage looks the same.
	Torn []cluster.GroupID `json:"torn,omitempty"`
	// Skips are where the count of syncs jumped because the seal was missing.
	Skips []guard.Skip `json:"skips,omitempty"`
	// Loss is the latest evidence that the log had lost something, for the operator.
	Loss string `json:"loss,omitempty"`
	// Accepted is set while some replica counts only because its loss was accepted. A program of the fourth level would let
	// that replica's group serve slots which it has given away. It takes a record with this field for damaged, and so for evidence.
	Accepted bool `json:"accepted,omitempty"`
	// SealDir is where the seal was last kept.
	SealDir string `json:"seal_dir,omitempty"`
}

func (r doubtRecord) encode() []byte {
	line, err := json.Marshal(r)
	if err != nil {
		panic(err) // it holds only strings and numbers
	}
	return WithChecksumLine(line)
}

// mayVouchFor reports whether a replica that was found with this vote state lacks at most a seal.
func (r doubtRecord) mayVouchFor(group cluster.GroupID, vote replica.VoteState) bool {
	return !vote.Blank && (!vote.Suspect || slices.Contains(r.Unsealed, group))
}

// knowsOld reports whether a replica that was found with this vote state is known to have lost something.
func (r doubtRecord) knowsOld(group cluster.GroupID, vote replica.VoteState) bool {
	return r.Loss != "" && r.lacksMoreThanSeal(group, vote)
}

// wentBack reports whether such a replica lacks more than a seal, though no evidence of loss stands, as after AcceptLoss.
func (r doubtRecord) wentBack(group cluster.GroupID, vote replica.VoteState) bool {
	return r.Loss == "" && !vote.Blank && r.lacksMoreThanSeal(group, vote)
}

func (r doubtRecord) lacksMoreThanSeal(group cluster.GroupID, vote replica.VoteState) bool {
	return !r.mayVouchFor(group, vote) && !slices.Contains(r.Torn, group)
}

// afterLoss returns the record of a log that is known to have lost something.
func (r doubtRecord) afterLoss(evidence string) doubtRecord {
	return doubtRecord{Loss: evidence, SealDir: r.SealDir}
}

// afterStart returns the record of a log that shows no loss, ended at last, and goes on
// from next. The replicas are as they were found, before this start put them in doubt.
func (r doubtRecord) afterStart(replicas []replica.Saved, last, next wal.Mark, unfinished bool) doubtRecord {
	unsealed := next != last
	if unsealed {
		r = r.withRoomForSkip(replicas)
	}
	after := r
	after.Unsealed, after.Torn = nil, nil
	after.Accepted = r.Accepted && slices.ContainsFunc(replicas, func(saved replica.Saved) bool { return r.wentBack(saved.Group, saved.VoteState) })
	for _, saved := range replicas {
		switch vouchable := r.mayVouchFor(saved.Group, saved.VoteState); {
		case !unsealed && !saved.VoteState.Suspect:
		case vouchable && !(unsealed && unfinished):
			after.Unsealed = append(after.Unsealed, saved.Group)
		case vouchable || slices.Contains(r.Torn, saved.Group):
			after.Torn = append(after.Torn, saved.Group)
		}
	}
	if unsealed {
		after.Epochs = [2]uint64{last.Epoch, next.Epoch}
		after.Skips = append(slices.Clip(r.Skips), guard.Skip{From: last.Sequence, To: next.Sequence})
	}
	return after
}

// withRoomForSkip lets the oldest skips give way only when no replica is in doubt. While one is, any of them
// may be what shows a rollback. So if they grow too many, their loss counts as the evidence that they might have given.
func (r doubtRecord) withRoomForSkip(replicas []replica.Saved) doubtRecord {
	if !slices.ContainsFunc(replicas, func(saved replica.Saved) bool { return saved.VoteState.Suspect }) {
		r.Skips = r.Skips[max(0, len(r.Skips)-MaxSkips+1):]
	} else if len(r.Skips) >= maxSkipsInDoubt {
		return r.afterLoss("it has started without a seal too often to tell whether the log is an old copy")
	}
	return r
}

// readDoubt reads the record, and returns what it says of a log.
func (d *Directory) readDoubt(replayed *wal.Replay) (doubtRecord, error) {
	content, _, err := d.disk.ReadWhatIsLeft(d.Path(DoubtFile))
	d.doubt = doubtRecord{}
	if missing := errors.Is(err, os.ErrNotExist); missing && d.Level() >= level.Fourth && replayed.HasRunInDoubt() {
		return doubtRecord{Loss: "the file " + DoubtFile + " is missing, and may have said that the log is an old copy"}, nil
	} else if missing {
		return doubtRecord{}, nil
	} else if err != nil {
		return doubtRecord{}, err
	}
	var r doubtRecord
	if line, _, _ := bytes.Cut(content, []byte("\n")); json.Unmarshal(line, &r) != nil || !bytes.Equal(content, r.encode()) {
		// It may have held evidence, so it counts as evidence. That touches only replicas that were suspect already.
		return doubtRecord{Loss: "the file " + DoubtFile + " was damaged, and may have said that the log is an old copy"}, nil
	}
	d.doubt = r
	if !slices.Contains(r.Epochs[:], replayed.Last.Epoch) {
		r = r.afterLoss(r.Loss)
	}
	return r, nil
}

// writeDoubt replaces the record, if it has changed.
func (d *Directory) writeDoubt(r doubtRecord) error {
	if bytes.Equal(r.encode(), d.doubt.encode()) {
		return nil
	}
	d.doubt = r
	return d.disk.ReplaceFile(d.Path(DoubtFile), r.encode())
}

// RecordRollback durably records that a peer has seen the log further along than it is.
// Vouch then refuses the replicas that are suspect. It may be called once.
func (d *Directory) RecordRollback() error {
	return d.use(func() error {
		return d.writeDoubt(d.doubt.afterLoss("a peer saw its log further along, so it is an old copy"))
	})
}
