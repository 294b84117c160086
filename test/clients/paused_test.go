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

// The clients close only their sending sides, so that the test can read what became of their commands.
// One sends more as it closes, as TLS does, which hides from the kernel how old its command is.
func TestANodeThatWasPausedRunsNothingForAClientThatClosedMeanwhile(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 1, Direct: true})
	node := c.Node("n0")
	send := func(conn net.Conn, text string) {
		_, err := io.WriteString(conn, text)
		must(t, err)
	}
	const write = "SET k stale\r\n"
	clients := map[string]*struct {
		net.Conn
		first, last string
	}{
		"one write": {first: write}, "a pipeline": {first: strings.Repeat(write, 200)},
		"QUIT": {first: write + "QUIT\r\n"}, "a farewell": {first: write, last: "\r\n"},
	}
	for _, client := range clients {
		conn, err := net.Dial("tcp", node.Client)
		must(t, err)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		send(conn, "AUTH "+c.Password+"\r\n")
		_, err = io.ReadFull(conn, make([]byte, len("+OK\r\n")))
		must(t, err)
		client.Conn = conn
	}

	must(t, node.Pause())
	time.Sleep(500 * time.Millisecond) // for the signal to reach every thread
	for _, client := range clients {
		send(client, client.first)
	}
	time.Sleep(time.Second)
	for _, client := range clients {
		send(client, client.last)
		must(t, client.Conn.(*net.TCPConn).CloseWrite())
	}
	must(t, node.Resume())
	for name, client := range clients {
		if reply, err := io.ReadAll(client); !strings.HasPrefix(string(reply), "-TRYAGAIN") {
			t.Errorf("%s: the write got %.40q, %v", name, reply, err)
		}
	}
}
