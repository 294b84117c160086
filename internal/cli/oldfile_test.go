package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/node"
)

// The only node of the operator's cluster file says that its group has a second voter, which was added later.
func TestNoCommandPassesOverAMemberThatTheClusterFileLacks(t *testing.T) {
	keys := link.Keys{Current: link.Key{1}}
	var status api.Status
	status.Node, status.Levels, status.Disk.Level, status.Keys = "n0", level.Own(), level.Newest, node.DescribeKeys(keys)
	status.Groups = []core.GroupStatus{{Role: "leader", Leader: "n0", Voters: []string{"n0", "added"}, Ready: true, Level: level.Newest}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/cluster" { // only a node below the fourth level leaves a command with no more than its file
			http.NotFound(w, r)
			return
		}
		if r.URL.Path != "/status" {
			http.Error(w, "the command should not have come this far", http.StatusUnauthorized)
			return
		}
		json.NewEncoder(w).Encode(status)
	}))
	defer server.Close()

	dir := t.TempDir()
	for variable, content := range map[string]string{
		"HOLDFAST_PASSWORD_FILE": "secret",
		"HOLDFAST_KEY_FILE":      string(keys.Marshal()),
		"HOLDFAST_CLUSTER": fmt.Sprintf("groups = 1\nreplicas = 1\n[[node]]\nname = 'n0'\nzone = 'a'\npeer = '127.0.0.1:1'\nclient = '127.0.0.1:2'\nhttp = '%s'\n",
			server.Listener.Addr()),
	} {
		if err := os.WriteFile(filepath.Join(dir, variable), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		t.Setenv(variable, filepath.Join(dir, variable))
	}
	for _, command := range []string{"compare", "upgrade", "finalize", "key check --wait 1ms", "key add --wait 1ms", "balance", "backup --out " + t.TempDir()} {
		if err := runCommand(t, strings.Fields(command)); err == nil || !strings.Contains(err.Error(), "added is a member of group 0, but the cluster file lacks it") {
			t.Errorf("%s ended with %v", command, err)
		}
	}
}

func runCommand(t *testing.T, args []string) error {
	parser, err := kong.New(&Commands{}, kong.BindTo(t.Context(), (*context.Context)(nil)))
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := parser.Parse(args)
	if err != nil {
		t.Fatal(err)
	}
	return parsed.Run()
}
