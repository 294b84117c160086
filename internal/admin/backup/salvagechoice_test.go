package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/storage"
	"github.com/tarrow/holdfast/internal/wire"
)

// backupOf returns the backup of a cluster whose only group has the data of a copy.
func backupOf(t *testing.T, id cluster.ID, dir string) (base string) {
	base = t.TempDir()
	source, err := storage.OpenGivenUp(dir)
	check(t, err)
	var snapshot bytes.Buffer
	check(t, errors.Join(source.WriteSnapshot(&snapshot), source.Close()))
	saved, err := save(groupPath(base, 0), &snapshot)
	check(t, errors.Join(err, (&manifest{cluster: id, foundedGroups: 1, parts: []*part{{contents: saved, slots: slotsAtBirth(1)[0]}}}).write(base)))
	return base
}

func TestSalvageReportsTheTermOfTheLastEntry(t *testing.T) {
	_, said, err := salvage(t, ancestry{inTables: []string{"SET a 1"}, inLog: []string{"SET b 2"}}.setAside(t))
	if err != nil || !strings.Contains(said, "term 2, entry 3") {
		t.Errorf("it ended with %v, and said:\n%s", err, said)
	}
}

func TestSalvageKnowsItsClustersBackupWithoutTheCopysGroup(t *testing.T) {
	dir := ancestry{inTables: []string{"SET a 1"}, birth: 7, cluster: 5}.setAside(t)
	for id, taken := range map[cluster.ID]bool{0: false, 5: true, 6: false} {
		base := backupOf(t, id, dir)
		check(t, os.Remove(groupPath(base, 0)))
		if err := Salvage(dir, base, t.TempDir(), false, io.Discard); (err == nil) != taken {
			t.Errorf("with a backup of cluster %v, salvage ended with %v", id, err)
		}
	}
}

// withFirstSlotAt returns a copy of group 0 that serves every slot but perhaps the first. That one went to an
// owner in some epoch. If that is another group, the slot is released, and its move is still open.
func withFirstSlotAt(t *testing.T, owner cluster.GroupID, epoch uint64, value string) string {
	return withFirstSlotMendedAt(t, owner, epoch, 0, value)
}

func withFirstSlotMendedAt(t *testing.T, owner cluster.GroupID, epoch, mended uint64, value string) string {
	claims := []cluster.SlotRange{{Group: owner, Epoch: epoch}, {First: 1, Last: cluster.Slots - 1}}
	record := wire.Append(nil, 1, 0, epoch, wire.Flags(false, owner != 0, mended != 0))
	if mended != 0 {
		record = wire.Append(record, mended)
	}
	record = wire.AppendBytes(record, nil)
	record = wire.Append(wire.AppendBytes(record, wire.AppendSlotRanges(nil, claims)), 0, 0)
	if owner != 0 {
		record = wire.AppendBytes(wire.Append(record, uint64(owner), 0, 0, uint64(kv.Released)), wire.AppendSlotRanges(nil, []cluster.SlotRange{{}}))
	}
	return giveUp(t, map[string]string{string(keyspace.SpaceOwnership): string(record), recordKey("k"): value})
}

func TestSalvageTakesReleasedSlotsFromWhicheverHasThemLater(t *testing.T) {
	released := withFirstSlotAt(t, 1, 3, "from the copy")
	for inBackup, want := range map[struct{ epoch, mended uint64 }]string{
		{2, 0}: "from the copy", {4, 0}: "from the backup", {4, 2}: "from the backup",
		{3 + lostEpochs, 0}: "from the copy", {4, 4}: "from the copy", {5, 4}: "from the copy",
	} {
		base, out := backupOf(t, 0, withFirstSlotMendedAt(t, 0, inBackup.epoch, inBackup.mended, "from the backup")), t.TempDir()
		var said strings.Builder
		check(t, errors.Join(Salvage(released, base, out, false, &said), Verify(t.Context(), out, io.Discard)))
		m, err := readManifest(out)
		check(t, err)
		for _, p := range m.parts {
			saved, err := os.ReadFile(p.path(out))
			if check(t, err); p.slots.Has(0) && !(bytes.Contains(saved, []byte(want)) && strings.Contains(said.String(), want)) {
				t.Errorf("with %+v, the released slot should come %s, and salvage said:\n%s", inBackup, want, &said)
			}
		}
	}
}

func TestSalvageOverwritesNoBackupUnderAnotherName(t *testing.T) {
	base := backupOf(t, 0, withFirstSlotAt(t, 0, 2, "from the backup"))
	t.Chdir(base)
	for _, out := range []string{"", "missing/.."} {
		if err := Salvage(withFirstSlotAt(t, 0, 3, "from the copy"), base, out, false, io.Discard); err == nil || !strings.Contains(err.Error(), "is not empty") {
			t.Errorf("with the directory %q, salvage ended with %v", out, err)
		}
	}
}

// Group 0 has gone back to before it gave the first slot to group 1, which is lost.
func TestASlotWhoseEarlierOwnerWentBackIsRestoredIfTheBackupIsLater(t *testing.T) {
	owners := records{kv.FirstOwnership(0, 2)}
	for epochInBackup, restored := range map[uint64]bool{0: false, 3: true} {
		base := backupOf(t, 0, withFirstSlotAt(t, 0, epochInBackup, "from the backup"))
		m, err := readManifest(base)
		check(t, err)
		config := &cluster.Config{Groups: 2, MovedSlots: []cluster.SlotRange{{Group: 1, Epoch: 3}}}
		lost := &LostGroups{Groups: []int{1}, Cluster: config, Dir: base, Out: io.Discard}
		check(t, lost.findSavedSinceForgottenMove(m, owners))
		if orphans := lost.orphans(owners)[1]; orphans.Has(0) != restored || orphans.Has(1) {
			t.Errorf("with the epoch %d in the backup, it would give the slots %s", epochInBackup, orphans)
		}
		heir := &kv.Ownership{Group: 0, Claims: []cluster.SlotRange{{Group: 0, Epoch: 3 + lostEpochs}}}
		if lost.orphans(records{heir})[1].Has(0) {
			t.Error("the slot would be restored a second time")
		}
	}
}

// H1257. A restore begins the epochs again, so those in the backup that a cluster was restored from say nothing of its own moves.
func TestAnotherClustersEpochsMakeNoBackupLaterThanAReleasedCopy(t *testing.T) {
	base := backupOf(t, 5, withFirstSlotAt(t, 0, 4, "from the backup"))
	released := &kv.Ownership{Move: &kv.Move{Stage: kv.Released, To: 1, Epoch: 3, Slots: &cluster.SlotSet{1}}}
	for own, isLater := range map[cluster.Birth]bool{5: true, 6: false} {
		m, err := readManifest(base)
		check(t, err)
		lost := &LostGroups{Groups: []int{1}, Cluster: &cluster.Config{Groups: 2}, Dir: base, OfOtherCluster: true}
		survey := api.NewSurvey(lost.Cluster, nil, nil)
		survey.Catalog = new(api.Group)
		survey.Catalog.Birth = own
		check(t, errors.Join(m.admit(lost.checkOrigin(m, survey), true), lost.findSavedSinceRelease(m, records{released})))
		if lost.savedSinceRelease.Has(0) != isLater {
			t.Errorf("in cluster %d, the backup would give the slots %q", own, &lost.savedSinceRelease)
		}
	}
}
