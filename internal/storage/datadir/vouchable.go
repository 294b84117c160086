package datadir

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

func RefuseToVouch(reason string) error {
	return fmt.Errorf("refusing to vouch for it, since it may lack acknowledged writes: %s; start the node as it is, "+
		"and vouch for the other disks of its groups or bring their nodes back", reason)
}

// CheckVouchable says why Vouch must refuse, if it must. It only reads, because recovery
// sets damage aside and moves the seal, which is the evidence.
func (d *Directory) CheckVouchable(readLog func() (*wal.Replay, error)) error {
	if _, sound := d.identityOf(d.options.Dir); !sound || d.Has(DamagedFile) {
		return RefuseToVouch("its identity file is damaged")
	}
	if err := d.Claim(); err != nil {
		return err
	}
	if !d.Has(LogDir) {
		return RefuseToVouch("the log is missing")
	}
	replayed, err := readLog()
	if err != nil {
		return err
	}
	record, err := d.readDoubt(replayed)
	if err != nil {
		return err
	}
	dir, err := d.SealDirThatVouches()
	if err != nil {
		return err
	}
	seals, err := d.findSeals(replayed.Last, dir, record.SealDir)
	if err != nil {
		return err
	}
	if loss := cmp.Or(replayed.Loss(), seals.loss(replayed.Last)); loss != "" {
		return RefuseToVouch(loss)
	}
	// A replica that needs no vouching does not make up for those that cannot have it.
	unsealed, helped, refused := sealDoubt(seals.own, replayed.Last) != "", false, len(replayed.Groups) == 0
	const unrecorded = "for a reason that was not recorded, such as an init or restore on a machine where the node had run before"
	const torn = "the log's last write is torn or damaged, which only --torn overrules, for a group that is short of voters or waits for a node that will never return"
	if replayed.Unfinished && unsealed {
		return RefuseToVouch(torn)
	}
	for group, log := range replayed.Groups {
		vote := log.Vote
		allowed := record.mayVouchFor(group, vote)
		helped, refused = helped || allowed && (unsealed || vote.Suspect), refused || !allowed
	}
	if refused && !helped && len(record.Torn) > 0 {
		return RefuseToVouch(torn)
	} else if refused && !helped {
		return RefuseToVouch("it has not caught up since it was last in doubt (" + cmp.Or(record.Loss, unrecorded) + ")")
	}
	return d.checkNoOtherIncarnation(replayed.Last, unsealed, dir, record.SealDir)
}

// SealDirThatVouches returns the place of the seal, or says why a seal there would not outlast the next start.
func (d *Directory) SealDirThatVouches() (string, error) {
	dir, err := sealDirOf(d.options)
	if err != nil {
		return "", fmt.Errorf("there is no place for its seal (%w); mount a tmpfs, and give the same --seal-dir in it to vouch and to serve", err)
	}
	if !willBeInMemory(dir) {
		return "", fmt.Errorf("%s is on a volume, where a seal cannot vouch, so the next start would doubt the disk again; "+
			"give a --seal-dir that is in memory (tmpfs), such as one under /run, to vouch and to serve", dir)
	}
	return dir, nil
}

// Unsealed lists those of the replicas that Open found for which Vouch would have vouched.
func (d *Directory) Unsealed(found []replica.Saved) (groups []cluster.GroupID) {
	for _, saved := range found {
		if saved.VoteState.Suspect && d.doubt.mayVouchFor(saved.Group, saved.VoteState) && saved.Prev.Index <= saved.Applied.Index {
			groups = append(groups, saved.Group)
		}
	}
	return groups
}

// MayVouchFor reports whether a replica that was found with this vote state lacks at most a seal.
func (d *Directory) MayVouchFor(group cluster.GroupID, vote replica.VoteState) bool {
	return d.doubt.mayVouchFor(group, vote)
}

// IsTorn reports whether only a torn last write keeps a replica from being vouched for.
func (d *Directory) IsTorn(group cluster.GroupID) bool {
	return slices.Contains(d.doubt.Torn, group)
}
