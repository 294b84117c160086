package node

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// pipeClients takes each byte of a pipe for an INCR.
type pipeClients struct {
	node    *Node
	pipe    [2]int
	replies chan (<-chan string)
	leave   atomic.Bool
	left    chan struct{}
}

func (c *pipeClients) Descriptor() int { return c.pipe[0] }

func (c *pipeClients) BeginTurn() {
	if n, _ := unix.Read(c.pipe[0], make([]byte, 1)); n > 0 {
		c.replies <- send(c.node, "INCR count")
	}
}

func (c *pipeClients) EndTurn(float64) (rest time.Duration, stays, wokeOthers bool) {
	if stays = !c.leave.Load(); !stays {
		close(c.left) // which would panic in any later turn
	}
	return time.Hour, stays, false
}

func TestTheLoopServesClientsUntilTheyLeave(t *testing.T) {
	n, disk, _ := startOnFaultyDisk(t)
	clients := &pipeClients{node: n, replies: make(chan (<-chan string), 1), left: make(chan struct{})}
	if err := unix.Pipe2(clients.pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	defer unix.Close(clients.pipe[0])
	defer unix.Close(clients.pipe[1])
	request := func() <-chan string {
		unix.Write(clients.pipe[1], []byte{0})
		return <-clients.replies
	}
	n.Carry(clients)
	disk.Stall(true)
	first := request()
	awaitLogWrite(t, n)
	second := request() // a disk that hangs keeps no client unread
	disk.Stall(false)
	expectReply(t, first, ":1\r\n")
	expectReply(t, second, ":2\r\n")
	clients.leave.Store(true)
	<-clients.left
	expectReply(t, send(n, "INCR count"), ":3\r\n")
}
