package formats

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

const (
	birth       = 1_800_000_000_000 // in Unix milliseconds; the IDs of commands.txt are of this date
	idRetention = 5 * time.Second
)

func (r recording) commands() []string {
	text, err := os.ReadFile(r.path("commands.txt"))
	must(r.T, err)
	return slices.DeleteFunc(linesOf(text), func(line string) bool { return strings.HasPrefix(line, "#") })
}

// watcher makes the notes of watches, which are all for the hash tag {a}.
var watcher = kv.Watcher{Slot: uint16(cluster.Slot([]byte("a"))), Host: 1, Process: 2, Number: 3}

func (r recording) prepare(line string) (request kv.Request) {
	var refusal []byte
	switch {
	case strings.Contains(line, "|"):
		var parts []kv.Request
		for command := range strings.SplitSeq(line, "|") {
			parts = append(parts, r.prepare(command))
		}
		request = kv.Batch(parts)
	case strings.HasPrefix(line, "NOTEWATCH "):
		request = watcher.Note(bytes.Fields([]byte(line))[1:])
	case strings.HasPrefix(line, "MOVE "):
		request = r.moveStep(strings.TrimPrefix(line, "MOVE "))
	case strings.HasPrefix(line, "ENDWAIT "):
		request = kv.EndWait(new(r.prepare(strings.TrimPrefix(line, "ENDWAIT "))))
	case strings.HasPrefix(line, "OUTBOX "):
		request = r.outboxStep(strings.TrimPrefix(line, "OUTBOX "))
	case strings.HasPrefix(line, "LOAN "):
		request = r.loanStep(strings.TrimPrefix(line, "LOAN "))
	case line == "ENDWATCH":
		request = watcher.End()
	case strings.Contains(line, ";"):
		var transaction kv.Transaction
		commands, guarded := strings.CutPrefix(line, "GUARDED ")
		for command := range strings.SplitSeq(commands, ";") {
			transaction.Queue(bytes.Fields([]byte(command)))
		}
		if guarded {
			transaction.Guard(kv.Watcher{Host: watcher.Host, Process: watcher.Process + 1, Number: 4})
		}
		request, refusal = transaction.Exec()
	default:
		request, refusal = kv.Prepare(bytes.Fields([]byte(line)))
	}
	if refusal != nil {
		r.Fatalf("%s: %s", line, refusal)
	}
	return request
}

// log raises a group to the level, and then runs the level's commands.
func (r recording) log() (entries []*raftpb.Entry) {
	add := func(data []byte) {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(cluster.FoundingIndex + 1 + len(entries))), Data: data})
	}
	add(entry.Header{Type: entry.Raise, Version: r.level}.Append(entry.AppendWatchers(nil, nil)))
	for i, line := range r.commands() {
		header := entry.Header{Version: level.First, UnixMilli: birth + 100*int64(i), Uncertainty: 3}
		if r.level >= level.Sixth {
			header.Version, header.Elapsed, header.Margin = level.Sixth, 90*int64(i), 2
		}
		if line == "SWEEP" {
			header.Type = entry.Sweep
			add(header.Append(entry.AppendWatchers(nil, nil)))
			continue
		}
		if line == "LEAP" {
			add(entry.NewLeap(12345))
			continue
		}
		if line == "IDLAG" {
			add(entry.NewIDLag(header.UnixMilli, time.Hour.Milliseconds()))
			continue
		}
		if strings.HasPrefix(line, "COMPARE") {
			add(entry.NewComparison(header.UnixMilli, line == "COMPARE REQUESTED"))
			continue
		}
		request := r.prepare(line)
		if !request.Once {
			request.ID = kv.InternalID(header.UnixMilli, 2, uint64(i))
		}
		route := entry.Route{Origin: 2, Ticket: uint64(i), Via: [2]cluster.NodeID{3}}
		add(entry.AppendRequest(header.Append(entry.AppendWatchers(nil, []cluster.NodeID{2})), route, &request))
	}
	return entries
}

// apply returns the state hash after the entries.
func (r recording) apply(store kv.Store, entries ...*raftpb.Entry) uint64 {
	r.Helper()
	executor, err := apply.NewExecutor(1, store, idRetention)
	for work := (apply.Work{Entries: entries}); err == nil && len(work.Entries) > 0; {
		_, err = executor.Step(&work)
	}
	must(r.T, err)
	must(r.T, executor.Save())
	machine, err := kv.Open(store, idRetention)
	must(r.T, err)
	return machine.Hash()
}

// dump lists every stored key and value.
func (r recording) dump(store kv.Store) (lines []string) {
	r.Helper()
	must(r.T, store.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		lines = append(lines, hex.EncodeToString(key)+" "+hex.EncodeToString(value))
		return true
	}))
	return lines
}

// The state hash covers every stored byte and every reply, so it shows any change in what an entry does.
func TestEntriesHaveTheSameBytesAndEffects(t *testing.T) {
	atEachLevel(t, func(r recording) {
		store, names := kv.NewMemoryStore(), append([]string{"RAISE"}, r.commands()...)
		var lines []string
		for i, e := range r.log() {
			lines = append(lines, fmt.Sprintf("%s %x then %016x", strings.Fields(names[i])[0], e.Data, r.apply(store, e)))
			if strings.HasPrefix(names[i], "COMPARE") {
				whole, err := digest.Of(store)
				must(r.T, err)
				lines = append(lines, fmt.Sprintf("digest %016x", whole.Sum))
			}
		}
		r.expect("log.txt", lines)
	})
}

func TestEveryCommandIsRecordedFromItsLevelOn(t *testing.T) {
	atEachLevel(t, func(r recording) {
		words := strings.Fields(strings.Join(r.commands(), " "))
		for _, spec := range kv.Specs() {
			inLog := spec.Write || !spec.WholeGroup()
			if recorded := slices.Contains(words, strings.ToUpper(spec.Name)); inLog && recorded != (spec.Since <= r.level) {
				r.Errorf("%s has Since %d, and recorded is %v; a new command needs a new level", spec.Name, spec.Since, recorded)
			}
		}
	})
}
