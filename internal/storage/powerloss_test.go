package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// Each seed lives through several power cuts, at random file operations of a
// random workload, recovery included. The seal survives, as one on another
// volume would, so that any loss shows as doubt, too.
func TestPowerLossKeepsWhatWasAcknowledged(t *testing.T) {
	for seed := range scaled(40, 1000) {
		if err := survivePowerCuts(t, seed, ""); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// The control: the test above must notice each kind of sync being left out.
func TestPowerLossNoticesAMissingSync(t *testing.T) {
	for _, unsynced := range []string{"log/*.log", "log", "data/*.sst", "data/MANIFEST*", "staging/*.sst"} {
		t.Run(unsynced, func(t *testing.T) {
			for seed := range uint64(40) {
				if err := survivePowerCuts(t, seed, unsynced); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatal("nothing was lost")
		})
	}
}

func TestPowerLossDuringInit(t *testing.T) {
	for cutAt := 1; ; cutAt++ {
		o := newOptions(t)
		machine := newMachine(&o, vfs.NewCrashableMem(), cutAt, rand.New(rand.NewPCG(uint64(cutAt), 0)))
		check(t, Init(o, twoGroups))
		if machine.survivor == nil {
			return
		}
		o.FS = machine.survivor
		if err := Init(o, twoGroups); err != nil && !strings.Contains(err.Error(), "already holds data") {
			t.Fatalf("cut at operation %d: %v", cutAt, err)
		}
		if found := inspect(t, o); len(found.Replicas) != 2 || found.Doubt != "" || found.Replicas[1].Applied != at(1, 1) {
			t.Fatalf("cut at operation %d: found %+v", cutAt, found)
		}
	}
}

// Opening Pebble replaces its manifest. The files and names of that step may
// reach the disk in any order, so each cut is tried with many.
func TestPowerLossDuringOpen(t *testing.T) {
	o, memory, random := newOptions(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	o.FS = memory
	check(t, initEmpty(o, twoGroups))
	var mu sync.Mutex
	var survivors []*vfs.MemFS
	o.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < 20 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; i++ {
			survivors = append(survivors, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))
	inspect(t, o)
	for _, survivor := range survivors {
		o.FS = survivor
		if found := inspect(t, o); len(found.Replicas) != 2 || found.Replicas[1].Applied != at(1, 1) {
			t.Fatalf("found %+v", found)
		}
	}
}

func survivePowerCuts(t *testing.T, seed uint64, unsynced string) error {
	random := rand.New(rand.NewPCG(seed, 0))
	o, memory := newOptions(t), vfs.NewCrashableMem()
	o.FS = memory
	check(t, initEmpty(o, twoGroups))
	born := modelReplica{vote: replica.VoteState{Term: 1}, applied: at(1, 1), saved: 1, base: 1}
	possible := []model{{0: born, 1: born}}
	for incarnation := range 6 {
		m := newMachine(&o, memory, 1+random.IntN([]int{100, 1000}[incarnation%2]), rand.New(rand.NewPCG(seed, uint64(incarnation))))
		m.unsynced, m.possible = unsynced, possible
		if err := m.live(o, random); err != nil {
			return fmt.Errorf("incarnation %d: %w", incarnation, err)
		}
		check(t, os.WriteFile(m.sealPath(), m.seal, 0o600))
		memory, possible = m.survivor, m.possibleAtCut
	}
	return nil
}

// machine is a filesystem that, at one chosen operation, notes what a power cut
// would have left. The process is let run on, since its work no longer counts.
type machine struct {
	vfs.FS
	options  *Options
	unsynced string

	mu        sync.Mutex
	countdown int
	// possible holds what has been acknowledged, and what is being attempted.
	possible, possibleAtCut []model
	survivor                *vfs.MemFS
	seal                    []byte
}

func newMachine(o *Options, memory *vfs.MemFS, cutAt int, random *rand.Rand) *machine {
	m := &machine{FS: memory, options: o, countdown: cutAt}
	o.FS = errorfs.Wrap(m, errorfs.InjectorFunc(func(op errorfs.Op) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		if m.countdown--; m.countdown == 0 {
			m.seal, _ = os.ReadFile(m.sealPath())
			m.possibleAtCut = m.possible
			m.survivor = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		}
		return nil
	}))
	return m
}

func (m *machine) sealPath() string {
	return strings.Join(must(filepath.Glob(filepath.Join(m.options.SealDir, "*"))), "")
}

// Link excludes CrashClone, with which MemFS.Link can deadlock.
func (m *machine) Link(old, name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.FS.Link(old, name)
}

func (m *machine) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.sabotage(name)(m.FS.Create(name, category))
}

func (m *machine) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return m.sabotage(name)(m.FS.OpenReadWrite(name, category))
}

func (m *machine) OpenDir(name string) (vfs.File, error) { return m.sabotage(name)(m.FS.OpenDir(name)) }

func (m *machine) sabotage(name string) func(vfs.File, error) (vfs.File, error) {
	return func(file vfs.File, err error) (vfs.File, error) {
		if m.unsynced != "" && must(filepath.Match(filepath.Join(m.options.Dir, m.unsynced), name)) {
			file = unsyncedFile{file}
		}
		return file, err
	}
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }

// expect sets what a cut may leave, and reports whether the power is still on.
func (m *machine) expect(possible ...model) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.possible = possible
	return m.survivor == nil
}

// live recovers, checks what it found, and works until the cut.
func (m *machine) live(o Options, random *rand.Rand) error {
	possible := m.possible
	s, found, err := Open(o)
	if err != nil {
		return err
	}
	defer s.Close()
	if found.Doubt != "" {
		return errors.New(found.Doubt)
	}
	state, err := explain(s, found, possible)
	if err != nil {
		return err
	}
	for m.expect(state) {
		next := maps.Clone(state)
		act := next.step(s, random)
		m.expect(state, next)
		if err := act(); err != nil {
			return err
		}
		state = next
	}
	return nil
}

type model map[cluster.GroupID]modelReplica

type modelReplica struct {
	vote    replica.VoteState
	applied replica.Position
	// saved is the least index that the data may be found at.
	saved uint64
	// terms are those of the entries after index base.
	base  uint64
	terms []uint64
}

func (r modelReplica) last() uint64 { return r.base + uint64(len(r.terms)) }

func (r modelReplica) position(index uint64) replica.Position {
	if index == r.applied.Index {
		return r.applied
	}
	return at(r.terms[index-r.base-1], index)
}

// step changes the model at random, and returns the same change for the store.
func (state model) step(s *Store, random *rand.Rand) func() error {
	id := cluster.GroupID(random.IntN(3))
	r, exists := state[id]
	g := s.Group(id)
	switch choice := random.IntN(100); {
	case choice < 1:
		delete(state, id)
		return g.Drop
	case choice < 3 || !exists:
		target := at(r.applied.Term+1, r.last()+uint64(1+random.IntN(9)))
		if !exists {
			r.vote = replica.NoVoteState
		}
		state[id] = modelReplica{vote: r.vote, applied: target, saved: target.Index, base: target.Index}
		return func() error { return install(g, target) }
	case choice < 10:
		r.vote = replica.VoteState{Term: random.Uint64N(9), Vote: cluster.NodeID(choice), Suspect: choice == 5}
		state[id] = r
		return func() error { return s.Append([]replica.Write{{Group: id, VoteState: r.vote}}) }
	case choice < 40 && id != 1: // group 1 lacks a majority, and applies nothing
		r.applied = r.position(r.applied.Index + random.Uint64N(r.last()-r.applied.Index+1))
		state[id] = r
		return func() error { return applyUpTo(g, r.applied) }
	default:
		prev, term := r.position(r.last()), r.position(r.last()).Term
		if choice < 50 { // a new leader replaces some entries
			prev, term = r.position(r.applied.Index+random.Uint64N(r.last()-r.applied.Index+1)), random.Uint64()>>1
		}
		write := writeOf(id, prev, term, 1+random.IntN(8))
		r.vote, r.terms = write.VoteState, slices.Concat(r.terms[:prev.Index-r.base], slices.Repeat([]uint64{term}, len(write.Entries)))
		ahead := choice > 95 && id != 1 // the entries are applied before they are synced
		if ahead {
			r.applied = r.position(r.last())
		}
		state[id] = r
		return func() error {
			if ahead {
				if err := applyUpTo(g, r.applied); err != nil {
					return err
				}
			}
			return s.Append([]replica.Write{write})
		}
	}
}

func stageAt(g *Group, target replica.Position) (*Staged, error) {
	stream, err := newSnapshotReader(bytes.NewReader(streamOf(g.id, target, dataAt(target.Index))))
	if err != nil {
		return nil, err
	}
	return g.store.stage(stream, &allocation{space: &g.store.disk.space})
}

func install(g *Group, target replica.Position) error {
	staged, err := stageAt(g, target)
	if err != nil {
		return err
	}
	return g.Install(staged)
}

// explain checks that what was found is one of the possible states, and returns
// it as a replica would take it.
func explain(s *Store, found Found, possible []model) (model, error) {
	state := model{}
	for _, saved := range found.Replicas {
		if data, err := contents(s.Group(saved.Group)); err != nil || !maps.Equal(data, dataAt(saved.Applied.Index)) {
			return nil, fmt.Errorf("the data of group %d is not that of index %d (error: %v)", saved.Group, saved.Applied.Index, err)
		}
		r := modelReplica{vote: saved.VoteState, applied: saved.Applied, saved: saved.Applied.Index, base: saved.Applied.Index}
		if log := (wal.Tail{Prev: saved.Prev, Entries: saved.Entries}); log.Holds(saved.Applied) {
			for _, entry := range saved.Entries[saved.Applied.Index-saved.Prev.Index:] {
				if !bytes.Equal(entry.Data, entryData(entry.GetTerm(), entry.GetIndex())) {
					return nil, fmt.Errorf("entry %d of group %d has changed", entry.GetIndex(), saved.Group)
				}
				r.terms = append(r.terms, entry.GetTerm())
			}
		}
		state[saved.Group] = r
	}
	if !slices.ContainsFunc(possible, func(want model) bool { return maps.EqualFunc(state, want, modelReplica.upholds) }) &&
		!maps.EqualFunc(state, possible[0].withDataOf(possible[len(possible)-1]), modelReplica.upholds) {
		return nil, fmt.Errorf("found %v, want one of %v", state, possible)
	}
	return state, nil
}

// withDataOf is the state in which a step's data was flushed, but its Write lost.
func (state model) withDataOf(next model) model {
	mixed := maps.Clone(next)
	for id, r := range mixed {
		r.vote = state[id].vote
		mixed[id] = r
	}
	return mixed
}

func (r modelReplica) upholds(want modelReplica) bool {
	if want.vote == replica.NoVoteState {
		r.vote.Term = 0 // data without a vote state may be given its own term
	}
	return r.vote == want.vote && want.saved <= r.base && r.base <= want.applied.Index &&
		slices.Equal(r.terms, want.terms[r.base-want.base:])
}
