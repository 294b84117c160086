package poll

import (
	"net"
	"testing"
	"time"
)

func TestTheKernelDatesInputThatCameBeforeItsSocketWasAccepted(t *testing.T) {
	const wait, tick = 100 * time.Millisecond, 20 * time.Millisecond
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	began := time.Now()
	client, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	defer client.Close()
	_, err = client.Write([]byte("PING\n"))
	check(err)
	time.Sleep(wait)
	conn, err := listener.Accept()
	check(err)
	var q Queue
	socket, err := q.Take(conn)
	check(err)
	defer q.Release(socket)
	if age := q.SinceInput(socket); age < wait/2 || age > 2*time.Since(began)+tick {
		t.Errorf("input from %v ago is dated %v ago", time.Since(began), age)
	}
}
