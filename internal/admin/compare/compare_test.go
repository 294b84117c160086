package compare

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// fakeNode answers for a replica in memory, of a group that has no leader.
type fakeNode struct {
	store *kv.MemoryStore
	index uint64
	sent  atomic.Int64 // bytes of values
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request api.CopyRequest
	var reply api.CopyReply
	_ = json.NewDecoder(r.Body).Decode(&request)
	switch reply.Index = n.index; request.Action {
	case api.ShowCopy:
		whole, _ := digest.Of(n.store)
		reply.Digest = &whole
	case api.ReadCopy:
		_ = n.store.Scan(request.Keys.Start, request.Keys.End, func(key, value []byte) bool {
			if len(reply.Records) == 7 {
				reply.Next = key
				return false
			}
			n.sent.Add(int64(len(value)))
			reply.Records = append(reply.Records, digest.Record{Key: key, Value: value})
			return true
		})
	}
	_ = json.NewEncoder(w).Encode(reply)
}

// after returns a node that has applied some commands on top of another's data.
func (n *fakeNode) after(t *testing.T, commands ...string) *fakeNode {
	const now = 1_800_000_000_000
	next := &fakeNode{store: n.store.Clone(), index: n.index + 1}
	machine, err := kv.Open(next.store, time.Minute)
	if err != nil || machine.Advance(now, 0) != nil {
		t.Fatal(err)
	}
	for i, command := range commands {
		var args [][]byte
		for word := range strings.FieldsSeq(command) {
			args = append(args, []byte(word))
		}
		request, _ := kv.Prepare(args)
		request.ID = kv.InternalID(now, uint16(n.index), uint64(i))
		if _, err := machine.Apply(&request); err != nil {
			t.Fatal(err)
		}
	}
	machine.Save()
	return next
}

func emptyNode() *fakeNode { return &fakeNode{store: kv.NewStoreAt(level.Newest), index: 1} }

func compareNodes(t *testing.T, limit int, nodes ...*fakeNode) *Report {
	config, statuses := &cluster.Config{Groups: 1}, map[string]*api.Status{}
	var names []string
	for i, n := range nodes {
		server := httptest.NewServer(n)
		t.Cleanup(server.Close)
		names = append(names, fmt.Sprint("n", i))
		config.Nodes = append(config.Nodes, cluster.Node{Name: names[i], HTTP: server.Listener.Addr().String()})
	}
	for i, name := range names {
		statuses[name] = &api.Status{}
		statuses[name].Node, statuses[name].Groups = name, []core.GroupStatus{{Voters: names, MembersIndex: 1, Applied: nodes[i].index}}
	}
	report, err := Group(t.Context(), api.NewClient("secret", nil), api.NewSurvey(config, statuses, nil), 0, limit)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func expect(t *testing.T, report *Report, verdict Verdict, texts ...string) {
	t.Helper()
	if report.Verdict != verdict || (Outcome([]*Report{report}) == nil) != (verdict == Agree) {
		t.Errorf("the verdict is %s, want %s:\n%s", report.Verdict, verdict, report)
	}
	for _, text := range texts {
		if !strings.Contains(report.String(), text) {
			t.Errorf("%q is missing from:\n%s", text, report)
		}
	}
}

func TestEachKindOfDifferenceIsShown(t *testing.T) {
	long := strings.Repeat("x", 5000)
	right := emptyNode().after(t, "SET timed v PX 1000", "SET typed v", "SET long "+long+"A"+long, "HSET small f 1", "HSET large f \x01 g "+long, "SET only v")
	wrong := emptyNode().after(t, "SET timed v", "HSET typed f v", "SET long "+long+"B"+long, "HSET small f 2", "HSET large f \x02 g "+long)
	expect(t, compareNodes(t, 20, wrong, right, right), Differ,
		"key \"timed\"\n    n1, n2: \"v\", string, version 1, expires 2027-01-15T08:00:01Z\n    n0: \"v\", string, version 1, no deadline",
		`n0: "f=v", hash, version 2`, `xAx`, `xBx`, "from byte 4980 of 10001", `"f=1"`, `"f=2"`,
		"large hash \"large\", field \"f\"\n    n1, n2: \"\\x01\"\n    n0: \"\\x02\"",
		"no deadline\n    n0: absent", "the group's clock and counters", "holdfast keep 0 n1\n    holdfast keep 0 n0")
	if report := compareNodes(t, 2, wrong, right); len(report.Differences) != 2 || !report.More || report.Differences[0].What != "key" {
		t.Errorf("with a limit of 2:\n%s", report)
	}
}

func TestCopiesAtDifferentEntriesAreNotSaidToDiffer(t *testing.T) {
	behind := emptyNode().after(t, "SET a 1")
	expect(t, compareNodes(t, 20, behind, behind), Agree, "n0, n1 agree at entry 2")
	report := compareNodes(t, 20, behind, behind.after(t, "SET a 2"))
	if expect(t, report, Incomplete, "stand at different entries", `key "a"`); strings.Contains(report.String(), "holdfast keep") {
		t.Errorf("nothing is known to be wrong, yet:\n%s", report)
	}
}

func TestOnlyThePartsThatDifferAreFetched(t *testing.T) {
	var commands []string
	for i := range 1000 {
		commands = append(commands, fmt.Sprintf("SET key%d %s", i, strings.Repeat("v", 50_000)))
	}
	common := emptyNode().after(t, commands...)
	right, wrong := common.after(t, "APPEND key7 a"), common.after(t, "APPEND key7 b")
	expect(t, compareNodes(t, 20, right, wrong), Differ, `key "key7"`)
	if sent, whole := wrong.sent.Load(), 50_000*len(commands); sent > int64(whole)/5 {
		t.Errorf("%d bytes of %d were fetched", sent, whole)
	}
}
