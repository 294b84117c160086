package operations

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/objectstore"
)

// O1211. Each run that fails here leaves a request on its way, which arrives once the backup is finished.
func TestLateRequestsOfEarlierRunsLeaveAFinishedBackupAlone(t *testing.T) {
	t.Parallel()
	store := objectstore.Start(t)
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 1, Groups: 2, Direct: true}), program(labtest.Binary(t)).withEnvironment(t, store.Env)
	const dir = objectstore.Bucket + "/today"
	backUp := privileged(c, "backup", "--no-cut", "--resume", "--out", dir)
	var mu sync.Mutex
	var late []*http.Request
	holdBack := func(name string) {
		store.Spoil(func(r *http.Request) objectstore.Fault {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/IN-PROGRESS/group-") {
				return objectstore.Deny // without receipts, each run copies every group anew
			} else if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, name) {
				return objectstore.None
			}
			sent, _ := io.ReadAll(r.Body) // the store would refuse a part of it
			again, _ := http.NewRequest(r.Method, "http://"+r.Host+r.RequestURI, bytes.NewReader(sent))
			again.Header = r.Header.Clone()
			mu.Lock()
			defer mu.Unlock()
			late = append(late, again)
			return objectstore.Deny
		})
	}
	for _, name := range []string{"/today/group-00001", "/today/manifest.json"} {
		holdBack(name)
		holdfast.fails(t, "unfinished", append(backUp, "--parallel", "1")...)
		fill(t, c)
	}
	holdBack("nothing")
	holdfast.succeeds(t, backUp...)

	store.Spoil(func(*http.Request) objectstore.Fault { return objectstore.None })
	mu.Lock()
	defer mu.Unlock()
	for _, request := range late {
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPreconditionFailed {
			t.Errorf("the late request for %s got %s", request.URL.Path, response.Status)
		}
	}
	holdfast.succeeds(t, "verify", "--from", dir)
	if !maps.Equal(contents(t, holdfast.restoreInto(t, 2, dir)), contents(t, c)) {
		t.Error("the backup does not hold what the cluster does")
	}
}
