package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recordKey is the store's key for a client's key, at position zero.
func recordKey(key string) string {
	return string(keyspace.SpaceRecord) + "\x00\x00\x00\x00\x00\x00" + key
}

// giveUp returns a given-up copy of a group that holds some pairs.
func giveUp(t *testing.T, pairs map[string]string) string {
	o := storage.Options{Dir: filepath.Join(t.TempDir(), "node"), SealDir: t.TempDir(), Node: "a1", Logger: slog.New(slog.DiscardHandler)}
	members := cluster.Members{Index: cluster.FoundingIndex, Voters: []cluster.NodeID{1}}
	check(t, storage.Init(o, map[cluster.GroupID]cluster.Members{0: members}))
	s, _, err := storage.Open(o)
	check(t, err)
	for key, value := range pairs {
		s.Group(0).Set([]byte(key), []byte(value))
	}
	check(t, errors.Join(s.Group(0).WriteBatch(replica.Position{Term: 1, Index: 2}, members), s.Group(0).GiveUp(), s.Close()))
	dirs, err := filepath.Glob(filepath.Join(o.Dir, "given-up-group-0-*"))
	check(t, err)
	return dirs[0]
}

// flipBit changes a key's value in a copy, as a fault in a write buffer would have: its table is sound.
func flipBit(t *testing.T, dir, key string) {
	db, err := pebble.Open(dir, nil)
	check(t, err)
	stored := append([]byte{0, 0, 1}, key...) // the group, and its first section
	value, closer, err := db.Get(stored)
	check(t, err)
	value = bytes.Clone(value)
	value[0] ^= 1
	check(t, errors.Join(closer.Close(), db.Set(stored, value, pebble.Sync), db.Close()))
}

// salvage returns the group's file in the new backup, and what was printed.
func salvage(t *testing.T, from string) (saved []byte, said string, err error) {
	base, out := t.TempDir(), t.TempDir()
	check(t, (&manifest{foundedGroups: 1, parts: []*part{{slots: slotsAtBirth(1)[0]}}}).write(base))
	var progress strings.Builder
	if err := Salvage(from, base, out, false, &progress); err != nil {
		return nil, progress.String(), err
	}
	saved, err = os.ReadFile(groupPath(out, 0))
	return saved, progress.String(), err
}

func TestSalvageSavesAllButAChangedValueAndNamesIt(t *testing.T) {
	want, _, err := salvage(t, giveUp(t, map[string]string{recordKey("before"): "1", recordKey("then"): "3"}))
	check(t, err)
	for _, name := range []string{"given-up-group-0-1", "damaged-group-0-1"} {
		made, dir := giveUp(t, map[string]string{recordKey("before"): "1", recordKey("payee"): "2", recordKey("then"): "3"}), filepath.Join(t.TempDir(), name)
		check(t, os.Rename(made, dir))
		flipBit(t, dir, recordKey("payee"))
		got, said, err := salvage(t, dir)
		if check(t, err); !bytes.Equal(got, want) || !strings.Contains(said, `skipped the key "payee"`) {
			t.Errorf("from %s it saved %q, want %q, and said:\n%s", name, got, want, said)
		}
	}
}

func TestSalvageMakesNoBackupThatCouldNotRun(t *testing.T) {
	for _, key := range []string{string(keyspace.SpaceState), string(keyspace.SpaceLevel), string(keyspace.SpaceCleanup) + "1"} {
		dir := giveUp(t, map[string]string{key: "1"})
		flipBit(t, dir, key)
		if _, said, err := salvage(t, dir); err == nil {
			t.Errorf("without %q it said:\n%s", key, said)
		}
	}
}

// stored returns all the pairs of a group that has run one command.
func stored(t *testing.T, words ...string) map[string]string {
	store := kv.NewMemoryStore()
	machine, err := kv.Open(store, time.Minute)
	check(t, err)
	check(t, machine.Raise(level.Newest))
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	write, _ := kv.Prepare(args)
	write.ID = kv.InternalID(machine.Clock(), 1, 1)
	_, err = machine.Apply(&write)
	check(t, err)
	machine.Save()
	pairs := map[string]string{}
	check(t, store.Scan(nil, nil, func(key, value []byte) bool {
		if key[0] != keyspace.SpaceInternalID && key[0] != keyspace.SpaceLevel { // these depend on the command itself
			pairs[string(key)] = string(value)
		}
		return true
	}))
	return pairs
}

func TestASalvagedHashIsAsIfItHadNeverHadTheLostField(t *testing.T) {
	command := []string{"HSET", "hash"}
	for i := range 200 {
		command = append(command, fmt.Sprint("field", i), "value")
	}
	want, _, err := salvage(t, giveUp(t, stored(t, command...)))
	check(t, err)

	pairs := stored(t, append(command, "victim", "lost")...)
	dir := giveUp(t, pairs)
	for key, value := range pairs {
		if value == "lost" {
			flipBit(t, dir, key)
		}
	}
	got, said, err := salvage(t, dir)
	if check(t, err); !bytes.Equal(got, want) || !strings.Contains(said, `skipped the field "victim"`) {
		t.Errorf("it saved %.200q, want %.200q, and said:\n%s", got, want, said)
	}
}

func TestSalvageNamesTheKindOfACollectionThatLosesAPage(t *testing.T) {
	pairs := stored(t, append([]string{"RPUSH", "list"}, slices.Repeat([]string{"an element of the list"}, 2000)...)...)
	dir := giveUp(t, pairs)
	for key := range pairs {
		if key[0] == keyspace.SpaceMember {
			flipBit(t, dir, key)
			break
		}
	}
	if _, said, err := salvage(t, dir); err != nil || !strings.Contains(said, "skipped a page of a list") {
		t.Errorf("it ended with %v, and said:\n%s", err, said)
	}
}

// The copy is of group 0 before it was given slots 8192 to 9999, and the backup is from afterwards.
func TestSalvageKeepsFromTheBackupTheSlotsThatTheCopyLacks(t *testing.T) {
	base, out := t.TempDir(), t.TempDir()
	m := &manifest{foundedGroups: 2, parts: []*part{{group: 0, moved: true}, {group: 1, moved: true}}}
	m.parts[0].slots.Add(0, 9999)
	m.parts[1].slots.Add(10000, 16383)
	for _, p := range m.parts {
		var err error
		p.contents, err = save(p.path(base), strings.NewReader(p.slots.String()))
		check(t, err)
	}
	check(t, errors.Join(m.write(base), Salvage(giveUp(t, map[string]string{recordKey("k"): "1"}), base, out, false, io.Discard)))
	m, err := readManifest(out)
	check(t, err)
	var listed []string
	for _, p := range m.parts {
		check(t, verify(p.path(out), p.contents, func(io.Reader) error { return nil }))
		listed = append(listed, p.path(""), p.slots.String())
	}
	if got := strings.Join(listed, " "); got != "group-00000-1.snapshot 8192-9999 group-00000.snapshot 0-8191 group-00001.snapshot 10000-16383" {
		t.Errorf("the new backup has %s", got)
	}
}

type writerFunc func()

func (f writerFunc) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

// Salvage names the damaged key before it has saved anything.
func TestSalvageKeepsABackupOutOfItsDirectory(t *testing.T) {
	from, base, out := giveUp(t, map[string]string{recordKey("payee"): "2"}), t.TempDir(), t.TempDir()
	flipBit(t, from, recordKey("payee"))
	check(t, (&manifest{foundedGroups: 1, parts: []*part{{slots: slotsAtBirth(1)[0]}}}).write(base))
	var rivals []error
	check(t, Salvage(from, base, out, false, writerFunc(func() { rivals = append(rivals, claim(out)) })))
	if len(rivals) < 2 || slices.Contains(rivals, nil) {
		t.Errorf("commands that wanted the directory meanwhile got %v", rivals)
	}
}
