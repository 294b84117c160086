package doctor_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/dashboard"
	"github.com/tarrow/holdfast/internal/admin/doctor"
	"github.com/tarrow/holdfast/internal/admin/overview"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// serveMocks gives each node a port. One in fifty takes connections and never answers, which costs as much as a dead machine.
func serveMocks(t *testing.T, config *cluster.Config, statuses map[string]*api.Status) {
	listeners := make([]net.Listener, 2*len(config.Nodes))
	for i := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners[i] = listener
		t.Cleanup(func() { listener.Close() })
	}
	for i := range config.Nodes {
		n := &config.Nodes[i]
		n.HTTP, n.Client = listeners[2*i].Addr().String(), listeners[2*i+1].Addr().String()
		n.Peer = n.HTTP
	}
	for i, n := range config.Nodes {
		if i%50 == 49 {
			continue
		}
		replies := map[string]any{"/status": statuses[n.Name], "/cluster": cluster.Description{File: config}, "/history": []api.Event{}}
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { json.NewEncoder(w).Encode(replies[r.URL.Path]) })}
		go server.Serve(listeners[2*i])
		go server.Serve(listeners[2*i+1]) // any reply to PING will do
		t.Cleanup(func() { server.Close() })
	}
}

func TestSixHundredNodesWithSomeDeadAreShownWithinTwoSeconds(t *testing.T) {
	labtest.FullOnly(t) // it needs a quiet machine
	file, statuses := doctor.HealthyCluster(600, 2000)
	serveMocks(t, file, statuses)
	for name, show := range map[string]func(*api.Client, *cluster.Config, io.Writer){
		"status": func(client *api.Client, config *cluster.Config, w io.Writer) {
			overview.New(client.Survey(t.Context(), config)).Print(w, false)
		},
		"doctor": func(client *api.Client, config *cluster.Config, w io.Writer) {
			findings, _ := doctor.Examine(t.Context(), client, config)
			fmt.Fprint(w, findings)
		},
		"the dashboard": func(client *api.Client, config *cluster.Config, w io.Writer) {
			response := httptest.NewRecorder()
			board := dashboard.NewHandler(dashboard.Options{Client: client, Cluster: func() *cluster.Config { return config }})
			board.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/dashboard/view.json", nil))
			response.Body.WriteTo(w)
		},
	} {
		began, client := time.Now(), api.NewClient("", nil)
		config, err := client.Discover(t.Context(), nil, []string{file.Nodes[0].HTTP})
		if err != nil {
			t.Fatal(err)
		}
		var shown strings.Builder
		show(client, config, &shown)
		took := time.Since(began)
		if t.Log(name, "took", took); took > 2*time.Second || !strings.Contains(shown.String(), "no answer in") {
			t.Errorf("%s took %s, and shows: %.500s", name, took, &shown)
		}
	}
}
