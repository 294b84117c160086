package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/divergence"
)

// The rival begins while the command surveys the cluster, which is after it has found the directory empty.
func TestABackupKeepsOutOfADirectoryThatAnotherHasTaken(t *testing.T) {
	for name, rival := range map[string]func(dir string) error{
		"it has just begun": claim,
		"it has finished":   func(dir string) error { return os.WriteFile(groupPath(dir, 0), []byte("theirs"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/status" {
					io.WriteString(w, "mine")
					return
				}
				if entries, _ := os.ReadDir(dir); len(entries) == 0 && rival(dir) != nil {
					t.Error("the rival could not begin")
				}
				io.WriteString(w, `{"node": "n0", "groups": [{"id": 0, "role": "leader", "leader": "n0", "voters": ["n0"]}]}`)
			}))
			defer node.Close()
			config := &cluster.Config{Groups: 1, Nodes: []cluster.Node{{Name: "n0", Zone: "a", HTTP: node.Listener.Addr().String()}}}
			err := Take(t.Context(), api.NewClient("", nil), config, Options{Dir: dir, Progress: io.Discard, Warnings: io.Discard})
			entries, _ := os.ReadDir(dir)
			if err == nil || !strings.Contains(err.Error(), "is not empty") || len(entries) != 1 {
				t.Fatalf("it ended with %v, and left %v", err, entries)
			}
		})
	}
}

func TestAnEarlierRunsFileIsNotKeptOnceItsGroupHasHadADispute(t *testing.T) {
	for _, since := range []core.GroupStatus{{Dispute: &divergence.Status{}}, {Verdict: &divergence.VerdictStatus{Dispute: 1}}, {}} {
		g := api.Group{Replicas: map[string]core.GroupStatus{"leader": {}, "follower": since}}
		if hasHadDispute(g) != (since.Dispute != nil || since.Verdict != nil) {
			t.Errorf("beside %+v, the file is judged wrongly", since)
		}
	}
}
