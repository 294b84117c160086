package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

// Slot 0 moved from group 0 to 1 between their copies, and slot 16383 the other way.
func TestEachSlotIsTakenFromItsLatestOwner(t *testing.T) {
	claim := func(first, last int, group cluster.GroupID, epoch uint64) cluster.SlotRange {
		return cluster.SlotRange{First: first, Last: last, Group: group, Epoch: epoch}
	}
	parts := []*part{
		{group: 1, claims: []cluster.SlotRange{claim(0, 0, 1, 1), claim(8192, 16382, 1, 0), claim(16383, 16383, 0, 2)}},
		{group: 0, claims: []cluster.SlotRange{claim(0, 8191, 0, 0)}},
	}
	missing := assignSlots(parts, 0)
	again := lastOwners(missing, (&cluster.Config{Groups: 2}).FirstSlots(), parts)
	if got := fmt.Sprint(&parts[0].slots, &parts[1].slots, missing, again); got != "0,8192-16382 1-8191 [16383] [0]" {
		t.Errorf("got %s", got)
	}
}

func TestAManifestMayHaveAByteOrderMark(t *testing.T) {
	dir := t.TempDir()
	text := "\ufeff" + `{"format": 2, "founded_groups": 1, "groups": [{"slots": "0-16383"}]}` + "\r\n"
	if err := os.WriteFile(filepath.Join(dir, manifestName), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readManifest(dir); err != nil {
		t.Error(err)
	}
}

func TestAFinishedBackupKeepsNoPartialFileOfARemovedGroup(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "group-3.snapshot.partial"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := removeUnlisted(dir, nil); err != nil || checkEmpty(dir) != nil {
		t.Errorf("%v; error: %v", checkEmpty(dir), err)
	}
}

func TestAManifestMustListEachSlotOnce(t *testing.T) {
	for slots, want := range map[string]string{
		"100-16383": "<nil>", "99-16383": "a slot twice", "101-16383": "16383 of the 16384 slots", "": "neither a slot", "100-16384": "neither a slot",
	} {
		dir := t.TempDir()
		text := fmt.Appendf(nil, `{"format": 2, "founded_groups": 2, "groups": [{"slots": "0-99"}, {"group": 7, "slots": %q}]}`, slots)
		if err := os.WriteFile(filepath.Join(dir, manifestName), text, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readManifest(dir); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v", slots, err)
		}
	}
}

// O1211. The previous release reads the names, and ignores the rest.
func TestFilesWithNamesOfTheirOwnStillRestoreAsTheyAre(t *testing.T) {
	dir, m := t.TempDir(), &manifest{foundedGroups: 2}
	for group, slots := range slotsAtBirth(2) {
		m.parts = append(m.parts, &part{group: group, slots: slots, edition: editionIn("s3://backups/today", 0)})
	}
	check(t, m.write(dir))
	read, err := readManifest(dir)
	check(t, err)
	if !read.isAsFounded() || read.parts[1].path(dir) != m.parts[1].path(dir) || read.parts[1].path(dir) == groupPath(dir, 1) {
		t.Errorf("the manifest gives %s, and its being as founded is %t", read.parts[1].path(dir), read.isAsFounded())
	}
}

// O1201.
func TestASnapshotThatCannotBeReadBackIsNotSaved(t *testing.T) {
	_, err := new(part).saveSnapshot(t.TempDir(), func(w io.Writer) error {
		_, err := io.WriteString(w, "what a faulty codec might write")
		return err
	})
	if !errors.Is(err, storage.ErrBadSnapshot) {
		t.Errorf("saving it gave %v", err)
	}
}

// H1259. Group 0 was saved, and slot 0 then went to group 2 by a move or by a restore from an older backup. If that
// restore came before the backup began, group 0 has forgotten a move, and its claim is stale.
func TestASlotIsNotTakenFromARestoreSinceTheBackupBegan(t *testing.T) {
	const restored = 3*epochsPerRevision + lostEpochs
	for _, test := range []struct {
		epoch, begunAt uint64
		isFirst        bool
	}{{2, 0, false}, {restored, 2, true}, {restored + 1, 0, true}, {restored, 3, false}} {
		first := &part{group: 0, claims: []cluster.SlotRange{{Group: 0, Epoch: 1}}}
		heir := &part{group: 2, claims: []cluster.SlotRange{{Group: 2, Epoch: test.epoch}}}
		for _, parts := range [][]*part{{first, heir}, {heir, first}} {
			if assignSlots(parts, test.begunAt); first.slots.Has(0) != test.isFirst || heir.slots.Has(0) == test.isFirst {
				t.Errorf("with %+v, the first file has the slots %q", test, &first.slots)
			}
		}
	}
}

// H1259. A directory in the file's place stands for a store that fails. The cluster has no node, so a new copy fails too.
func TestASavedFileIsNotGivenUpForAFailureToReadIt(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Mkdir(groupPath(dir, 0), 0o700))
	var said strings.Builder
	survey := api.NewSurvey(&cluster.Config{Groups: 1}, nil, nil)
	run := &taking{unfinished: &unfinished{dir: dir}, earlier: map[int]receipt{0: {}}, progress: &progress{out: &said}, layout: &layout{passed: survey}}
	run.origin.passed = survey
	if err := run.copyGroup(t.Context(), survey, &groupCopy{}); !strings.Contains(fmt.Sprint(err), "only if you delete it") || said.Len() > 0 {
		t.Errorf("it ended with %v, and said %q", err, &said)
	}
}
