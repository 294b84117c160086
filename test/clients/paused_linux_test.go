package clients

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// The client closes only its sending side, so that the test can read what became of its command.
func TestANodeThatWasPausedRunsNothingForAClientThatClosedMeanwhile(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 1, Direct: true})
	node := c.Node("n0")
	conn, err := net.Dial("tcp", node.Client)
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, "AUTH "+c.Password+"\r\n")
	must(t, err)
	_, err = io.ReadFull(conn, make([]byte, len("+OK\r\n")))
	must(t, err)

	must(t, node.Pause())
	time.Sleep(500 * time.Millisecond) // for the signal to reach every thread
	_, err = io.WriteString(conn, "SET k stale\r\n")
	must(t, err)
	must(t, conn.(*net.TCPConn).CloseWrite())
	time.Sleep(time.Second)
	must(t, node.Resume())
	if reply, err := io.ReadAll(conn); !strings.HasPrefix(string(reply), "-TRYAGAIN") {
		t.Errorf("the write got %q, %v", reply, err)
	}
}
