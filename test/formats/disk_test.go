package formats

import (
	"archive/zip"
	"bytes"
	"io"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

const groupBirth = 0x12345679

var (
	members = cluster.Members{Index: cluster.FoundingIndex, Voters: []cluster.NodeID{1, 2, 3}, Learners: []cluster.NodeID{4}}
	groups  = map[cluster.GroupID]cluster.Members{0: members}
	vote    = replica.VoteState{Term: 2, Vote: 3}
	holders = cluster.Holders{{Node: 2, Process: cluster.Process{Epoch: 16, Start: 17}, Outlived: 18}}
)

// applied is how many entries are in the recorded data. It is from before the keys are removed.
const applied = 35

func (r recording) options() storage.Options {
	return storage.Options{
		Dir: r.TempDir(), SealDir: r.TempDir(), Cluster: cluster.Identity{1}, Node: "n1",
		Roster: []string{"n1", "n2", "n3", "n4"}, KeyDigest: [16]byte{2}, Logger: slog.New(slog.DiscardHandler),
	}
}

func (r recording) makeSnapshot() []byte {
	o, log := r.options(), r.log()
	must(r.T, storage.Init(o, groups))
	store, _, err := storage.Open(o)
	must(r.T, err)
	defer store.Close()
	r.apply(store.Group(0), log[:applied]...)
	members := members
	if r.level >= level.Third {
		members.Holders, members.Birth = holders, groupBirth
	}
	must(r.T, store.Group(0).WriteBatch(replica.PositionOf(log[applied-1]), members))
	snapshot, err := store.Group(0).Snapshot()
	must(r.T, err)
	defer snapshot.Close()
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	must(r.T, err)
	return stream.Bytes()
}

func (r recording) restore(o storage.Options, snapshot []byte) (*storage.Store, storage.Found) {
	must(r.T, storage.Restore(o, cluster.FoundingFrom([32]byte{1}), groups, func(cluster.GroupID) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(snapshot)), nil
	}))
	store, found, err := storage.Open(o)
	must(r.T, err)
	return store, found
}

// makeDirectory has the first entries in its tables, and the rest in its log.
func (r recording) makeDirectory() []byte {
	o, rest := r.options(), r.log()[applied:]
	store, found := r.restore(o, r.makeSnapshot())
	write := replica.Write{VoteState: vote, Commit: rest[len(rest)-1].GetIndex(), Prev: found.Replicas[0].Applied, Entries: rest}
	must(r.T, store.Append([]replica.Write{write}))
	must(r.T, store.Close())
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must(r.T, archive.AddFS(os.DirFS(o.Dir)))
	must(r.T, archive.Close())
	return packed.Bytes()
}

// expectData compares a store with one that has applied so many entries in memory, and was restored at the same one.
func (r recording) expectData(store kv.Store, entries int) {
	r.Helper()
	want := kv.NewMemoryStore()
	r.apply(want, r.log()[:applied]...)
	must(r.T, kv.ResumeByDate(want))
	r.apply(want, r.log()[applied:entries]...)
	if got, want := r.dump(store), r.dump(want); !slices.Equal(got, want) {
		r.Errorf("the data is\n%q\nwant\n%q", got, want)
	}
}

func TestADirectoryIsStillRead(t *testing.T) {
	atEachLevel(t, func(r recording) {
		packed := r.read("directory.zip", r.makeDirectory)
		archive, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
		must(r.T, err)
		o := r.options()
		if o.SealDir, err = os.MkdirTemp("/dev/shm", "seals"); err != nil {
			r.Skip("there is no memory for a seal, which vouches nowhere else:", err)
		}
		defer os.RemoveAll(o.SealDir)
		must(r.T, os.CopyFS(o.Dir, archive))
		must(r.T, storage.Vouch(o))
		store, found, err := storage.Open(o)
		must(r.T, err)
		defer store.Close()
		if len(found.Replicas) != 1 || found.Replicas[0].VoteState != vote || found.Replicas[0].DataLost || store.Level() != r.level {
			r.Fatalf("found %+v, at level %d", found, store.Level())
		}
		saved := found.Replicas[0]
		r.expectData(store.Group(0), applied)
		r.apply(store.Group(0), saved.Entries[saved.Applied.Index-saved.Prev.Index:]...)
		r.expectData(store.Group(0), len(r.log()))
	})
}

func TestASnapshotIsStillRead(t *testing.T) {
	atEachLevel(t, func(r recording) {
		store, _ := r.restore(r.options(), r.read("snapshot", r.makeSnapshot))
		defer store.Close()
		r.expectData(store.Group(0), applied)
	})
}
