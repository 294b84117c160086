package operations

import (
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// restartOnAStalledLog gives a node a full pipe for its log, and returns what closes the pipe's other end.
func restartOnAStalledLog(t *testing.T, n *lab.Node) (closeReader func()) {
	must(t, n.Stop())
	ordinary, pipe := n.LogFile, filepath.Join(t.TempDir(), "log")
	must(t, unix.Mkfifo(pipe, 0o600))
	reader, err := unix.Open(pipe, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	must(t, err)
	for err == nil {
		_, err = unix.Write(reader, []byte{'\n'})
	}
	n.LogFile = pipe
	must(t, n.Start())
	n.LogFile = ordinary
	return func() { must(t, unix.Close(reader)) }
}

func TestNodesServeAndStopThoughNobodyReadsTheirLogs(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true, Nodes: 3, Replicas: 3})
	setKey(t, c, "key", "before")
	defer restartOnAStalledLog(t, c.Node("n0"))()
	closeReader := restartOnAStalledLog(t, c.Node("n1"))
	must(t, c.WaitReady(t.Context()))

	// Sending a snapshot is logged from the loop.
	must(t, c.Node("n2").Kill())
	must(t, c.Node("n2").Wipe())
	must(t, c.Node("n2").Start())
	must(t, c.WaitReady(t.Context()))
	setKey(t, c, "key", "after")

	closeReader()
	must(t, c.Node("n1").Stop()) // which it logs
	must(t, c.Node("n0").Stop())
}

func TestANodeThatCannotStartSaysWhyBeforeItExits(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true, Nodes: 1, Replicas: 1})
	_, err := c.Run(t.Context(), append([]string{"serve", "--key-file", c.KeyFile}, c.Node("n0").Flags()...)...)
	if err == nil || !strings.Contains(err.Error(), "already in use") {
		t.Errorf("a second process on the directory ended with %v", err)
	}
}
