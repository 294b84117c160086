package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// In these tests n0, n1 and n2 hold a write. The first two are away, and something has
// happened to the disk of n2. If n2 were trusted, it and the other two would lose the write.

const precious = "the-acknowledged-value"

func setKey(t *testing.T, c *lab.Cluster, key, value string) {
	t.Helper()
	eventually(t, func() error { return connect(t, c, "c").Write(t.Context(), "SET", key, value).Err() })
}

func onNodes(t *testing.T, c *lab.Cluster, act func(*lab.Node) error, names ...string) {
	t.Helper()
	for _, name := range names {
		must(t, act(c.Node(name)))
	}
}

func vouch(t *testing.T, c *lab.Cluster, n *lab.Node) error {
	_, err := c.Run(t.Context(), append([]string{"vouch"}, n.Flags()...)...)
	return err
}

func expectVouchRefused(t *testing.T, c *lab.Cluster, n *lab.Node, reason string) {
	t.Helper()
	if err := vouch(t, c, n); err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("vouching for %s gave %v, want a refusal with %q", n.Name, err, reason)
	}
}

// awaitDistrust waits until a node says that it waits for the two that are away.
func awaitDistrust(t *testing.T, n *lab.Node) {
	t.Helper()
	eventually(t, func() error {
		status, err := n.Get(t.Context(), "/status")
		if err == nil && bytes.Contains(status, []byte(`"leader":"n`)) && !bytes.Contains(status, []byte(`"recovering"`)) {
			t.Fatalf("the group has a leader that rests on the disk of %s: %s", n.Name, status)
		} else if err == nil && !bytes.Contains(status, []byte("waits for a leader or to hear n0, n1;")) {
			err = fmt.Errorf("%s says %s", n.Name, status)
		}
		return err
	})
}

func expectTheWriteOnceAllAreBack(t *testing.T, c *lab.Cluster) {
	t.Helper()
	for _, n := range c.Nodes() {
		if n.PID() == 0 {
			must(t, n.Start())
		}
	}
	must(t, c.WaitReady(t.Context()))
	if value, err := connect(t, c, "a").Read(t.Context(), "GET", "key").Text(); value != precious {
		t.Errorf("the key holds %q, %v", value, err)
	}
}

func TestVouchRefusesADamagedLog(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	onNodes(t, c, (*lab.Node).PowerCut, "n3", "n4")
	setKey(t, c, "key", precious)
	setKey(t, c, "later", "write")
	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n1", "n2")
	damaged := c.Node("n2")
	segments, err := filepath.Glob(filepath.Join(damaged.DataDir, "log", "*.log"))
	must(t, err)
	for _, segment := range segments {
		content, err := os.ReadFile(segment)
		must(t, errors.Join(err, os.WriteFile(segment, bytes.ReplaceAll(content, []byte(precious), bytes.ToUpper([]byte(precious))), 0o600)))
	}

	expectVouchRefused(t, c, damaged, "is damaged")
	must(t, errors.Join(vouch(t, c, c.Node("n3")), vouch(t, c, c.Node("n4"))))
	onNodes(t, c, (*lab.Node).Start, "n2", "n3", "n4")
	awaitDistrust(t, damaged)
	expectVouchRefused(t, c, damaged, "already in use")
	must(t, damaged.PowerCut())
	expectVouchRefused(t, c, damaged, "is damaged") // although serving has set the segment aside
	expectTheWriteOnceAllAreBack(t, c)
}

func TestPeersExposeAnOldDiskWhateverTheOperatorSays(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"vouched for before it starts", "started first"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, lab.Options{Direct: true})
			old := c.Node("n2")
			rollBack, err := old.CopyDisk()
			must(t, err)
			setKey(t, c, "key", precious)
			// A node is ready only after heartbeats both ways, so every peer sees the log beyond the copy.
			must(t, errors.Join(old.Kill(), old.Start(), old.WaitReady(t.Context())))
			onNodes(t, c, (*lab.Node).Kill, "n0", "n1")
			must(t, errors.Join(rollBack(), old.PowerCut()))

			if order != "started first" {
				must(t, vouch(t, c, old)) // nothing on the machine shows that this is wrong
			}
			must(t, old.Start())
			awaitDistrust(t, old)
			must(t, old.Stop())
			expectVouchRefused(t, c, old, "a peer saw its log further along")
			expectTheWriteOnceAllAreBack(t, c)
		})
	}
}

func TestTheDirectoryThatANodeHasLeftIsNotTrusted(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	moved := c.Node("n2")
	first := moved.DataDir
	must(t, moved.Kill())
	moved.DataDir = first + "-moved"
	must(t, errors.Join(os.CopyFS(moved.DataDir, os.DirFS(first)), moved.Start(), moved.WaitReady(t.Context())))
	onNodes(t, c, (*lab.Node).Kill, "n3", "n4")
	setKey(t, c, "key", precious)
	onNodes(t, c, (*lab.Node).Kill, "n0", "n1", "n2")

	moved.DataDir = first
	onNodes(t, c, (*lab.Node).Start, "n2", "n3", "n4")
	awaitDistrust(t, moved)
	must(t, moved.Stop())
	expectVouchRefused(t, c, moved, "has since run from "+first+"-moved")
	expectTheWriteOnceAllAreBack(t, c)
}

func TestANodeThatIsWipedAndGivenToInitIsNotTrusted(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	onNodes(t, c, (*lab.Node).Kill, "n3", "n4")
	setKey(t, c, "key", precious)
	onNodes(t, c, (*lab.Node).Kill, "n0", "n1")
	wiped := c.Node("n2")
	must(t, wiped.Wipe())
	_, err := c.Run(t.Context(), append([]string{"init"}, wiped.Flags()...)...)
	must(t, err)
	onNodes(t, c, (*lab.Node).Start, "n2", "n3", "n4")
	awaitDistrust(t, wiped)
	expectTheWriteOnceAllAreBack(t, c)
}
