package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// The first node has the right file, and the second the operator's.
func TestANodeWithNoClusterIDDoesNotOutvoteOneThatHasIt(t *testing.T) {
	servers := []*httptest.Server{httptest.NewUnstartedServer(nil), httptest.NewUnstartedServer(nil)}
	fileWith := func(groups int) *cluster.Config {
		text := fmt.Sprintf("groups = %d\nreplicas = 1\n", groups)
		for i, server := range servers {
			text += fmt.Sprintf("[[node]]\nname = 'n%d'\nzone = 'a'\npeer = '127.0.0.1:1%[1]d'\nclient = '127.0.0.1:2%[1]d'\nhttp = '%s'\n", i, server.Listener.Addr())
		}
		file, err := cluster.Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	for i, d := range []cluster.Description{{File: fileWith(4), Register: cluster.Register{Cluster: 7}}, {File: fileWith(3)}} {
		servers[i].Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(d) })
		servers[i].Start()
		defer servers[i].Close()
	}
	for groups, want := range map[int]error{3: ErrOtherFile, 4: nil} {
		if _, err := NewClient("", nil).Discover(t.Context(), fileWith(groups), nil); !errors.Is(err, want) {
			t.Errorf("a file of %d groups gave %v", groups, err)
		}
	}
	servers[0].Close()
	if _, err := NewClient("", nil).Discover(t.Context(), fileWith(3), nil); !errors.Is(err, ErrSilent) {
		t.Errorf("while only the empty node answers, its file gave %v", err)
	}
}

// Nodes of the third level cannot confirm a file, so this is their only guard.
func TestASurveyNoticesAGroupThatTheFileLacks(t *testing.T) {
	status := &Status{}
	status.Node, status.Groups = "n0", []core.GroupStatus{{ID: 1}}
	s := NewSurvey(&cluster.Config{Groups: 1, Nodes: cluster.Nodes{{Name: "n0"}}}, map[string]*Status{"n0": status}, nil)
	if err := s.CheckGroups(); err == nil || !strings.Contains(err.Error(), "holds group 1, but the cluster file says groups = 1") {
		t.Errorf("got %v", err)
	}
}
