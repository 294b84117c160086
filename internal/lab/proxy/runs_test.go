package proxy

import (
	"bytes"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/link"
)

// A node's socket gives the kernel packets of one size as a run. Each must still meet its own fate.
func TestEachPacketOfARunIsJudgedAndDeliveredByItself(t *testing.T) {
	const count, large = 150, 1000
	links, peers := newPeers(t, 1, 2)
	links.Impose(Condition{Delay: time.Millisecond}, everywhere)
	links.Impose(Condition{Block: true, Over: large}, everywhere)
	socket, err := link.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	packet := func(i int) []byte {
		sizes := [...]int{large, large, large, 300, large + 1, large + 1, 20, 300, 300}
		return bytes.Repeat([]byte{byte(i)}, sizes[i%len(sizes)])
	}
	for i := range count {
		socket.Queue(peers[i/50%2].front, packet(i))
	}
	socket.Flush()
	buffer, dropped := make([]byte, largestPacket), uint64(0)
	for i := range count {
		if len(packet(i)) > large {
			dropped++
		} else if size, err := peers[i/50%2].Read(buffer); err != nil || !bytes.Equal(buffer[:size], packet(i)) {
			t.Fatalf("in place of packet %d came %d bytes of packet %d (%v)", i, size, buffer[0], err)
		}
	}
	for deadline := time.Now().Add(time.Minute); links.Stats().Forwarded+links.Stats().Dropped < count && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if stats := links.Stats(); stats.Dropped != dropped || stats.Forwarded != count-dropped {
		t.Errorf("%+v; want %d of %d dropped", stats, dropped, count)
	}
}
