package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/level"
)

// fakeLeaders returns a cutter of two groups with a node each. Answer is not told of rehearsals.
func fakeLeaders(t *testing.T, at level.Level, answer func(group int, request api.CutRequest) (api.CutReply, error)) *cutter {
	config, answering := &cluster.Config{Groups: 2}, new(sync.Mutex)
	for group := range config.Groups {
		name := fmt.Sprint("n", group)
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answering.Lock()
			defer answering.Unlock()
			var request api.CutRequest
			if r.URL.Path == "/status" {
				fmt.Fprintf(w, `{"node": %q, "groups": [{"id": %d, "role": "leader", "leader": %[1]q, "voters": [%[1]q], "level": %[3]d}]}`, name, group, at)
			} else if json.NewDecoder(r.Body).Decode(&request) != nil {
				http.NotFound(w, r)
			} else if request.Action == api.PauseWrites && request.Limit == 0 {
				io.WriteString(w, "{}")
			} else if reply, err := answer(group, request); err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
			} else {
				json.NewEncoder(w).Encode(reply)
			}
		}))
		t.Cleanup(node.Close)
		config.Nodes = append(config.Nodes, cluster.Node{ID: cluster.NodeID(group + 1), Name: name, Zone: "a", HTTP: node.Listener.Addr().String()})
	}
	client := api.NewClient("", nil)
	return &cutter{
		client: client, layout: &layout{client: client, config: config}, progress: &progress{out: io.Discard},
		patience: time.Minute, asked: map[string]cluster.Node{},
	}
}

func TestNoGroupIsMarkedUnlessAllHavePaused(t *testing.T) {
	c := fakeLeaders(t, level.Sixth, func(group int, request api.CutRequest) (api.CutReply, error) {
		if request.Action == api.MarkCut {
			t.Errorf("group %d was asked for a mark", group)
		} else if group == 1 {
			return api.CutReply{}, errors.New("it does not lead")
		}
		return api.CutReply{}, nil
	})
	_, leaders, _, err := c.rehearse(t.Context(), nil)
	if _, failure := c.try(t.Context(), leaders, core.MaxPause); err != nil || failure == nil {
		t.Errorf("the rehearsal gave %v, and the try %v", err, failure)
	}
}

func TestACutNeedsEveryMarkAndAnOwnerForEverySlot(t *testing.T) {
	released := map[cluster.GroupID][]cluster.SlotRange{0: {{First: 0, Last: 0, Group: 1, Epoch: 1}, {First: 1, Last: cluster.Slots/2 - 1}}}
	for name, spoil := range map[string]func() (api.CutReply, error){
		"a pause has ended":      func() (api.CutReply, error) { return api.CutReply{}, errors.New("its leader changed") },
		"a slot is between them": func() (api.CutReply, error) { return api.CutReply{Claims: released}, nil },
	} {
		var marked []entry.Cut
		c := fakeLeaders(t, level.Sixth, func(group int, request api.CutRequest) (api.CutReply, error) {
			if request.Action == api.MarkCut && group == 0 {
				if marked = append(marked, request.Cut); len(marked) == 1 {
					return spoil()
				}
			}
			return api.CutReply{}, nil
		})
		if made, err := c.cut(t.Context(), nil); err != nil || slices.Index(marked, made.Cut) < 1 {
			t.Errorf("when %s at first, it made %+v of the tries %v: %v", name, made, marked, err)
		}
	}
}

func TestAClusterThatIsNotFinalizedIsNotAskedToPause(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := fakeLeaders(t, level.Fifth, func(int, api.CutRequest) (api.CutReply, error) {
		cancel()
		return api.CutReply{}, nil
	})
	if _, err := c.cut(ctx, nil); !errors.Is(err, errBelowCuts) {
		t.Errorf("it ended with %v", err)
	}
}

func TestASalvagedBackupIsNotOneCut(t *testing.T) {
	base, out := t.TempDir(), t.TempDir()
	check(t, (&manifest{oneCut: true, foundedGroups: 1, parts: []*part{{slots: slotsAtBirth(1)[0]}}}).write(base))
	check(t, Salvage(giveUp(t, map[string]string{recordKey("k"): "1"}), base, out, false, io.Discard))
	for dir, want := range map[string]bool{base: true, out: false} {
		if m, err := readManifest(dir); err != nil || m.oneCut != want {
			t.Errorf("the manifest is %+v, %v", m, err)
		}
	}
}

func TestACutKeepsNoFileOfAnotherMoment(t *testing.T) {
	c := &cut{Cut: entry.Cut{Backup: 7, Try: 2}}
	if !c.admits(receipt{Cut: c.Cut}) || c.admits(receipt{}) || c.admits(receipt{Cut: entry.Cut{Backup: 7, Try: 1}}) {
		t.Error("it judges receipts wrongly")
	}
}
