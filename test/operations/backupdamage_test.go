package operations

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// behindFaultyLines returns a cluster file that reaches each node's HTTP port through a proxy. The
// proxies flip one bit in a backup for as long as spoil says so.
func behindFaultyLines(t *testing.T, c *lab.Cluster, spoil func() bool) (clusterFile string) {
	config, err := cluster.Load(c.ClusterFile)
	must(t, err)
	text, err := os.ReadFile(c.ClusterFile)
	must(t, err)
	for _, n := range config.Nodes {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.HTTP})
		proxy.ModifyResponse = func(response *http.Response) error {
			if response.StatusCode != http.StatusOK || !strings.HasPrefix(response.Request.URL.Path, "/backup/") || !spoil() {
				return nil
			}
			defer response.Body.Close()
			stream, err := io.ReadAll(response.Body)
			if err == nil {
				stream[len(stream)/2] ^= 1
				response.Body = io.NopCloser(bytes.NewReader(stream))
			}
			return err
		}
		server := httptest.NewServer(proxy)
		t.Cleanup(server.Close)
		text = bytes.Replace(text, []byte(n.HTTP), []byte(server.Listener.Addr().String()), 1)
	}
	clusterFile = filepath.Join(t.TempDir(), "cluster.toml")
	must(t, os.WriteFile(clusterFile, text, 0o600))
	return clusterFile
}

func TestABackupThatIsDamagedOnItsWayIsNeverCalledDone(t *testing.T) {
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Direct: true}), program(labtest.Binary(t))
	fill(t, c)
	want := contents(t, c)
	var toSpoil atomic.Int64
	clusterFile := behindFaultyLines(t, c, func() bool { return toSpoil.Add(-1) >= 0 })
	backup := func(dir string) []string {
		return []string{"backup", "--out", dir, "--cluster", clusterFile, "--password-file", c.PasswordFile}
	}

	toSpoil.Store(1000)
	holdfast.fails(t, "is unfinished", backup(filepath.Join(t.TempDir(), "always"))...)

	toSpoil.Store(1)
	dir := filepath.Join(t.TempDir(), "missing", "once")
	holdfast.succeeds(t, backup(dir)...)
	for _, n := range c.Nodes() {
		must(t, restore(t, c, n, dir))
	}
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	must(t, c.WaitReady(t.Context()))
	if got := contents(t, c); !maps.Equal(got, want) {
		t.Errorf("restored %d keys that differ from the %d that were written", len(got), len(want))
	}
}
