package node

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage/faultfs"
)

// startOnFaultyDisk returns a node that has taken a write, and a function that closes it.
func startOnFaultyDisk(t *testing.T) (*Node, *faultfs.FS, func() error) {
	o, disk := optionsAlone(t, nil), faultfs.New()
	o.FS = disk
	if err := Init(o); err != nil {
		t.Fatal(err)
	}
	n, err := Start(o)
	if err != nil {
		t.Fatal(err)
	}
	closeNode := sync.OnceValue(n.Close)
	t.Cleanup(func() {
		disk.Stall(false)
		closeNode()
	})
	expectReply(t, send(n, "SET first 1"), "+OK\r\n")
	return n, disk, closeNode
}

func send(n *Node, command string) <-chan string {
	request, _ := kv.Prepare(bytes.Fields([]byte(command)))
	replies := make(chan string, 1)
	n.Submit(&Call{Request: request, Done: func(reply []byte) { replies <- string(reply) }})
	return replies
}

func expectReply(t *testing.T, replies <-chan string, prefix string) {
	t.Helper()
	select {
	case got := <-replies:
		if !bytes.HasPrefix([]byte(got), []byte(prefix)) {
			t.Errorf("the reply is %q, want %q", got, prefix)
		}
	case <-time.After(time.Minute):
		t.Errorf("no reply came, want %q", prefix)
	}
}

func awaitLogWrite(t *testing.T, n *Node) {
	await(t, "a write to the log", func() bool {
		n.log.mu.Lock()
		defer n.log.mu.Unlock()
		return n.log.writing
	})
}

func TestTurnsGoOnWhileTheLogHangs(t *testing.T) {
	n, disk, _ := startOnFaultyDisk(t)
	disk.Stall(true)
	writes := []<-chan string{send(n, "INCR count")}
	awaitLogWrite(t, n)
	for range 10 {
		writes = append(writes, send(n, "INCR count"))
		expectReply(t, send(n, "GET first"), "$1\r\n1\r\n")
	}
	if len(writes[0]) > 0 {
		t.Fatalf("a write was answered with %q before it was synced", <-writes[0])
	}
	disk.Stall(false)
	for i, write := range writes {
		expectReply(t, write, fmt.Sprintf(":%d\r\n", i+1))
	}
}

func TestANodeWhoseLogHangsAnswersItsClientsAsItStops(t *testing.T) {
	n, disk, closeNode := startOnFaultyDisk(t)
	disk.Stall(true)
	write := send(n, "INCR count")
	expectReply(t, send(n, "GET first"), "$1\r\n1\r\n") // so the loop has taken the write too
	awaitLogWrite(t, n)
	go closeNode()
	<-n.loopDone
	expectReply(t, write, "-UNKNOWN")
}

func TestAFailedSyncStopsTheNodeAndIsNeverAcknowledged(t *testing.T) {
	n, disk, closeNode := startOnFaultyDisk(t)
	disk.FailNextSync()
	write := send(n, "INCR count")
	<-n.Failed()
	closeNode()
	expectReply(t, write, "-")
}

// Large writes go to the machine's goroutine and small ones run on the loop, and the two keep alternating.
func TestWorkInPlaceKeepsItsOrderWithWorkHandedOver(t *testing.T) {
	n, _, _ := startOnFaultyDisk(t)
	var clients sync.WaitGroup
	for client, size := range []int{1, 1, 2, 20_000} {
		clients.Go(func() {
			for i := range 100 {
				value := fmt.Sprintf("%0*d", size, i)
				expectReply(t, send(n, fmt.Sprint("SET key", client, " ", value)), "+OK\r\n")
				expectReply(t, send(n, fmt.Sprint("GET key", client)), fmt.Sprintf("$%d\r\n%s\r\n", len(value), value))
			}
		})
	}
	clients.Wait()
}
