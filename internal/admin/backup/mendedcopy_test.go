package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

const copyClock = 1_800_000_000_000

func requestOf(command string) *kv.Request {
	request, _ := kv.Prepare(bytes.Fields([]byte(command)))
	return &request
}

// ancestry describes a group whose tables reflect some commands, and whose log goes on with others.
type ancestry struct {
	inTables, inLog []string
	birth           cluster.Birth
	foundedGroups   int
	cluster         cluster.ID
}

func (h ancestry) setAside(t *testing.T) (dir string) {
	o := storage.Options{
		Dir: filepath.Join(t.TempDir(), "node"), SealDir: t.TempDir(), Node: "a1", Logger: slog.New(slog.DiscardHandler),
		IDRetention: time.Minute, FoundedGroups: h.foundedGroups,
	}
	members := cluster.Members{Index: cluster.FoundingIndex, Voters: []cluster.NodeID{1}, Birth: h.birth}
	check(t, storage.Init(o, map[cluster.GroupID]cluster.Members{0: members}))
	s, found, err := storage.Open(o)
	check(t, err)
	file, err := cluster.Parse([]byte("groups = 1\nreplicas = 1\n" + `node = [{name = "a1", zone = "a", peer = "a1:1", client = "a1:2", http = "a1:3"}]`))
	check(t, err)
	check(t, s.RecordDescription(cluster.Description{File: file, Register: cluster.Register{Cluster: h.cluster}}))
	write := replica.Write{Prev: found.Replicas[0].Applied, VoteState: replica.VoteState{Term: 2}}
	for i, command := range append(h.inTables, h.inLog...) {
		request, index := requestOf(command), write.Prev.Index+1+uint64(i)
		request.ID = kv.InternalID(copyClock, 1, index)
		data := entry.Header{Type: entry.CostlyWrites, Version: level.First, UnixMilli: copyClock}.Append(entry.AppendWatchers(nil, nil))
		write.Entries = append(write.Entries, &raftpb.Entry{Term: new(uint64(2)), Index: &index, Data: entry.AppendRequest(data, entry.Route{Origin: 1}, request)})
	}
	check(t, s.Append([]replica.Write{write}))
	executor, err := apply.NewExecutor(1, s.Group(0), o.IDRetention)
	for work := (apply.Work{Entries: write.Entries[:len(h.inTables)]}); err == nil && len(work.Entries) > 0; {
		_, err = executor.Step(&work)
	}
	check(t, errors.Join(err, executor.Save(), s.Group(0).WriteBatch(replica.PositionOf(write.Entries[len(h.inTables)-1]), members), s.Group(0).GiveUp(), s.Close()))
	dirs, err := filepath.Glob(filepath.Join(o.Dir, "given-up-group-0-*"))
	check(t, err)
	return dirs[0]
}

// spoil flips a bit in each pair of a copy that a function chooses.
func spoil(t *testing.T, dir string, chosen func(keyspace.Stored) bool) {
	source, err := storage.OpenGivenUp(dir)
	check(t, err)
	var keys []string
	check(t, errors.Join(source.Scan(nil, nil, func(key, value []byte) bool {
		if chosen(keyspace.Inspect(key, value)) {
			keys = append(keys, string(key))
		}
		return true
	}), source.Close()))
	for _, key := range keys {
		flipBit(t, dir, key)
	}
}

// mended returns a function that runs commands on a mended copy, and what was printed.
func mended(t *testing.T, dir string) (run func(command string) string, said string) {
	source, err := storage.OpenGivenUp(dir)
	check(t, err)
	t.Cleanup(func() { check(t, source.Close()) })
	var progress strings.Builder
	check(t, mend(source, &progress))
	machine, err := kv.Open(source, time.Minute)
	check(t, err)
	return func(command string) string {
		result, err := machine.Read(copyClock, 0, requestOf(command))
		check(t, err)
		return strings.Join(strings.Fields(string(result.Reply)), " ")
	}, progress.String()
}

func TestSalvageHasTheWritesThatWereOnlyInTheLog(t *testing.T) {
	dir := ancestry{
		inTables: []string{"SET counter 1", "SET deleted 1", "SET {v}victim 7", "SET {v}bystander 1"},
		inLog:    []string{"INCR counter", "DEL deleted", "SET new 3", "INCR {v}victim"},
	}.setAside(t)
	spoil(t, dir, func(s keyspace.Stored) bool { return string(s.Key) == "{v}victim" })
	run, said := mended(t, dir)
	for key, want := range map[string]string{"counter": "$1 2", "deleted": "_", "new": "$1 3", "{v}bystander": "$1 1"} {
		if got := run("GET " + key); got != want || strings.Contains(said, key) {
			t.Errorf("%s is %s, want %s, and salvage said:\n%s", key, got, want, said)
		}
	}
	if !strings.Contains(said, `skipped the key "{v}victim"`) || !strings.Contains(said, `check the key "{v}victim"`) {
		t.Errorf("a counter was begun again, and salvage said:\n%s", said)
	}
}

func TestSalvageIsNotSilentAboutALogThatIsDamagedOrMissing(t *testing.T) {
	dir := ancestry{inTables: []string{"SET a 1"}, inLog: []string{"SET b 2"}}.setAside(t)
	check(t, os.Truncate(filepath.Join(dir, "SEQUEL"), 30))
	if _, said, err := salvage(t, dir); err == nil {
		t.Errorf("with a damaged log it said:\n%s", said)
	}
	check(t, os.Remove(filepath.Join(dir, "SEQUEL")))
	if _, said, err := salvage(t, dir); err != nil || !strings.Contains(said, "skipped any writes after entry 2") {
		t.Errorf("with no log it ended with %v, and said:\n%s", err, said)
	}
}

func TestSalvageRefusesTheBackupOfAnotherCluster(t *testing.T) {
	writes := []string{"SET a 1"}
	own := ancestry{inTables: writes, birth: 7, foundedGroups: 1}.setAside(t)
	base := t.TempDir()
	source, err := storage.OpenGivenUp(own)
	check(t, err)
	saved, err := saveWritten(groupPath(base, 0), source.WriteSnapshot)
	check(t, errors.Join(err, source.Close(), (&manifest{foundedGroups: 1, parts: []*part{{contents: saved, slots: slotsAtBirth(1)[0]}}}).write(base)))
	expect := func(what, from string, ofOtherCluster, taken bool) {
		if err := Salvage(from, base, t.TempDir(), ofOtherCluster, io.Discard); (err == nil) != taken {
			t.Errorf("%s, salvage ended with %v", what, err)
		}
	}
	other := ancestry{inTables: writes, birth: 8, foundedGroups: 1}.setAside(t)
	expect("with the same birth", own, false, true)
	expect("with another birth", other, false, false)
	expect("with another birth and the operator's word", other, true, true)
	expect("with other slots and the operator's word", ancestry{inTables: writes, birth: 8, foundedGroups: 2}.setAside(t), true, false)
	check(t, os.Remove(groupPath(base, 0)))
	expect("with no birth to compare", own, false, false)
}

func TestASalvagedCollectionAnswersRightlyOrSaysWhatItLacks(t *testing.T) {
	const elements = 600
	for add, reads := range map[string][2]string{
		"RPUSH {k} element-of-the-list-%d": {"LLEN %s", "LRANGE %s 0 -1"},
		"SADD {k} member-of-the-set-%d":    {"SCARD %s", "SMEMBERS %s"},
		"ZADD {k} %d member-%[1]d":         {"ZCARD %s", "ZRANGE %s 0 -1"},
		"XADD {k} 1-%d field value-%[1]d":  {"XLEN %s", "XRANGE %s - +"},
	} {
		h := ancestry{inLog: []string{"COPY {k} {k}copy"}}
		for i := range elements {
			h.inTables = append(h.inTables, fmt.Sprintf(add, i))
		}
		dir, pages := h.setAside(t), 0
		spoil(t, dir, func(s keyspace.Stored) bool {
			_, isPage := tree.DescribeMember(s.Member)
			if isPage {
				pages++
			}
			return isPage && pages == 1
		})
		run, _ := mended(t, dir)
		for _, key := range []string{"{k}", "{k}copy"} {
			count, all := run(fmt.Sprintf(reads[0], key)), run(fmt.Sprintf(reads[1], key))
			if count != fmt.Sprint(":", elements) || !strings.Contains(all, "a part of this collection is missing") {
				t.Errorf("after %s, %s has the count %s and the contents %.80s", add, key, count, all)
			}
		}
	}
}
