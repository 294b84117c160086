package admin

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/replica"
)

// fakeNode is n0, the leader of groups that it shares with n1.
type fakeNode struct {
	Node
	groups  []core.GroupStatus
	looks   atomic.Uint64
	changes []replica.Change
}

func (n *fakeNode) Status() node.Status {
	load := node.LoadStatus{HotSlots: make([]node.HotSlot, 16)}
	for _, g := range n.groups {
		load.Groups = append(load.Groups, node.GroupLoad{ID: g.ID, Size: &node.GroupSize{Measured: true}})
	}
	return node.Status{
		Node: "n0", Groups: n.groups, Peers: []core.PeerStatus{{Node: "n1"}}, Links: []link.Status{{Peer: 2}},
		Counters: core.Counters{Forwarded: n.looks.Add(1)}, Load: load,
	}
}

func (n *fakeNode) Topology() *node.Topology {
	config := &cluster.Config{Groups: 1, Nodes: []cluster.Node{{ID: 1, Name: "n0"}, {ID: 2, Name: "n1"}}}
	return &node.Topology{Cluster: config, Self: 1, Directory: cluster.Directory{Nodes: config.Nodes, Members: []cluster.Members{{Index: 7, Voters: []cluster.NodeID{1, 2}}}}}
}

func (n *fakeNode) Change(_ context.Context, _ cluster.GroupID, change replica.Change) error {
	n.changes = append(n.changes, change)
	return nil
}

func (n *fakeNode) Backup(_ context.Context, _ cluster.GroupID, w io.Writer) error {
	w.Write(make([]byte, 1<<16))
	return errors.New("the disk failed half way")
}

func handlerFor(n *fakeNode, password string) http.Handler {
	return handlerWithUsers(n, auth.WithPassword(password))
}

func handlerWithUsers(n Node, users *auth.Users) http.Handler {
	clients, err := gateway.New(nil, gateway.Options{MaxClients: 1})
	if err != nil {
		panic(err)
	}
	return users.Identify(NewHandler(Options{
		Node: n, Users: users, Secrets: func() api.Secrets {
			return api.Secrets{WrongPasswords: users.WrongPasswords(), CertificateExpires: time.Now()}
		}, Logger: slog.New(slog.DiscardHandler),
		ClientStats: clients.Stats,
	}))
}

func ask(h http.Handler, method, path, password, body string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.SetBasicAuth("default", password)
	h.ServeHTTP(response, request)
	return response
}

const removeStep = `{"group": 0, "action": "remove", "node": "n1", "members_index": 7}`

func TestChangesAndDataNeedThePassword(t *testing.T) {
	for _, test := range []struct{ set, given string }{{"secret", ""}, {"secret", "secreT"}, {"", ""}} {
		n := &fakeNode{}
		for _, route := range []string{"POST /steps", "GET /backup/0", "POST /compare", "POST /log", "GET /users", "GET /debug/pprof/", "GET /debug/pprof/heap", "GET /debug/pprof/profile", "GET /debug/pprof/trace"} {
			method, path, _ := strings.Cut(route, " ")
			if code := ask(handlerFor(n, test.set), method, path, test.given, removeStep).Code; code != http.StatusUnauthorized || n.changes != nil {
				t.Errorf("%+v: %s gave %d and made changes %v", test, route, code, n.changes)
			}
		}
	}
}

func TestOnlyAStepPlannedForTheCurrentMembersIsTaken(t *testing.T) {
	n := &fakeNode{}
	h := handlerFor(n, "secret")
	for old, wrong := range map[string]string{"7": "6", "0": "1", "n1": "n9", "remove": "expel", "}": ""} {
		step := strings.Replace(removeStep, old, wrong, 1)
		if response := ask(h, "POST", "/steps", "secret", step); response.Code == http.StatusOK || n.changes != nil {
			t.Fatalf("%s was taken", step)
		}
	}
	response := ask(h, "POST", "/steps", "secret", removeStep)
	if response.Code != http.StatusOK || len(n.changes) != 1 || n.changes[0] != (replica.Change{Kind: replica.Remove, Node: 2, After: 7}) {
		t.Errorf("got %d %s and changes %v", response.Code, response.Body, n.changes)
	}
}

func TestABrokenBackupDoesNotLookWhole(t *testing.T) {
	server := httptest.NewServer(handlerFor(&fakeNode{}, "secret"))
	defer server.Close()
	stream, err := api.NewClient("secret", nil).Backup(t.Context(), cluster.Node{HTTP: server.Listener.Addr().String()}, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if _, err := io.ReadAll(stream); err == nil {
		t.Error("the stream ended cleanly")
	}
}

func TestReadyOnlyWhenEveryReplicaIs(t *testing.T) {
	n := &fakeNode{groups: []core.GroupStatus{{ID: 0, Ready: true}, {ID: 1, Waiting: "catching up"}}}
	h := handlerFor(n, "")
	if response := ask(h, "GET", "/readyz", "", ""); response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "group 1: catching up") {
		t.Errorf("got %d %s", response.Code, response.Body)
	}
	n.groups[1].Ready = true
	if response := ask(h, "GET", "/readyz", "", ""); response.Code != http.StatusOK {
		t.Errorf("got %d %s", response.Code, response.Body)
	}
	n.groups = nil // as once the node has failed
	if response := ask(h, "GET", "/readyz", "", ""); response.Code != http.StatusServiceUnavailable {
		t.Errorf("with no replica running, got %d %s", response.Code, response.Body)
	}
}

func TestAFloodSharesSamplesThatAreNeverStale(t *testing.T) {
	n := &fakeNode{}
	h := &handler{Options: Options{Node: n, Secrets: func() api.Secrets { return api.Secrets{} }, ClientStats: func() gateway.Stats { return gateway.Stats{} }}, latest: &sample{}}
	began := time.Now()
	var flood sync.WaitGroup
	for range 200 {
		flood.Go(func() {
			before := n.looks.Load()
			if look := h.sample().status.Counters.Forwarded; look <= before {
				t.Errorf("got look %d, which was taken before the call", look)
			}
		})
	}
	flood.Wait()
	if most := uint64(time.Since(began)/sampleGap) + 1; n.looks.Load() > most {
		t.Errorf("the node was looked at %d times, want at most %d", n.looks.Load(), most)
	}
}

func TestMetricsAreConventionalBoundedAndDocumented(t *testing.T) {
	scrape := func(groups int) string {
		n := &fakeNode{}
		for id := range groups {
			n.groups = append(n.groups, core.GroupStatus{ID: id, Role: "leader"})
		}
		h := handlerFor(n, "secret")
		ask(h, "POST", "/log", "secret", "{}") // as a continuous backup does
		return ask(h, "GET", "/metrics", "", "").Body.String()
	}
	const seriesPerGroup = 5
	text := scrape(1000)
	if few, many := strings.Count(scrape(1), "\nholdfast_"), strings.Count(text, "\nholdfast_"); few == 0 || many != few+999*seriesPerGroup {
		t.Errorf("one group gives %d series, and a thousand give %d", few, many)
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("lint: %v %v", problems, err)
	}
	names := regexp.MustCompile(`holdfast_[a-z_]+`)
	guide, errGuide := os.ReadFile("../../docs/monitoring.md")
	alerts, errAlerts := os.ReadFile("../../deploy/alerts.yml")
	if err := errors.Join(errGuide, errAlerts); err != nil {
		t.Fatal(err)
	}
	for _, name := range names.FindAllString(string(guide)+string(alerts), -1) {
		if !regexp.MustCompile(`\b` + name + `\b`).MatchString(text) {
			t.Errorf("the guide or an alert names %s, which does not exist", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (holdfast_\w+)`).FindAllStringSubmatch(text, -1) {
		if !strings.Contains(string(guide), match[1]) {
			t.Errorf("the guide omits %s", match[1])
		}
	}
}

// endlessNode has a backup that ends only when it cannot be written.
type endlessNode struct {
	*fakeNode
	begun func()
}

func (n endlessNode) Backup(_ context.Context, _ cluster.GroupID, w io.Writer) error {
	n.begun()
	for {
		if _, err := w.Write(make([]byte, 1<<10)); err != nil {
			return err
		}
	}
}

func TestRemovingAPasswordEndsItsBackup(t *testing.T) {
	users := auth.WithPassword("secret")
	web := httptest.NewServer(handlerWithUsers(endlessNode{&fakeNode{}, func() { users.SetPassword("another") }}, users))
	defer web.Close()
	body, err := api.NewClient("secret", nil).Backup(t.Context(), cluster.Node{HTTP: web.Listener.Addr().String()}, 0)
	if err == nil {
		defer body.Close()
		_, err = io.CopyN(io.Discard, body, 4<<30)
	}
	if err == nil || errors.Is(err, api.ErrDenied) {
		t.Errorf("the backup gave %v; want it begun and then broken off", err)
	}
}
