package clients

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// filesWith lists the files of a cluster's data that hold some text.
func filesWith(t *testing.T, c *lab.Cluster, text string) (paths []string) {
	for _, n := range c.Nodes() {
		must(t, filepath.WalkDir(n.DataDir, func(path string, file fs.DirEntry, err error) error {
			var data []byte
			if err == nil && file.Type().IsRegular() {
				data, err = os.ReadFile(path)
			}
			if bytes.Contains(data, []byte(text)) {
				paths = append(paths, path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	return paths
}

func TestAMessageReachesNoDisk(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	nodes := c.Nodes()
	subscriber, publisher := dialRaw(t, c, nodes[0]), dialRaw(t, c, nodes[1])
	subscriber.send("SUBSCRIBE news")
	subscriber.expect("subscribe news 1")
	publisher.send("PUBLISH news a-secret-message", "SET key a-stored-value")
	publisher.expect("0", "OK")
	subscriber.expect("message news a-secret-message")
	if len(filesWith(t, c, "a-stored-value")) == 0 {
		t.Fatal("the search does not find a write in the log")
	}
	if found := filesWith(t, c, "a-secret-message"); len(found) > 0 {
		t.Errorf("the message is in %v", found)
	}

	// This replica now applies the post from its disk, and must come to the same data as the others.
	must(t, nodes[2].Kill())
	must(t, nodes[2].Start())
	must(t, c.WaitCaughtUp(t.Context()))
	time.Sleep(time.Second) // replicas compare their hashes at the first write of each second
	publisher.send("SET key another")
	publisher.expect("OK")
	must(t, c.WaitCaughtUp(t.Context()))
	must(t, c.WaitReady(t.Context()))
}
