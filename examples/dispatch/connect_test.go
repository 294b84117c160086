package dispatch

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

func TestAConnectionThatItsNodeHasClosedIsNotUsed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accepted := make(chan net.Conn, 2)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted <- conn
			go answerPings(conn)
		}
	}()
	client := Connect([]string{listener.Addr().String()}, "", 1)
	defer client.Close()
	for range 2 {
		if err := client.Ping(t.Context()).Err(); err != nil {
			t.Fatal(err)
		}
		(<-accepted).Close()
		time.Sleep(100 * time.Millisecond) // for the close to arrive
	}
}

func answerPings(conn net.Conn) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if !strings.HasPrefix(lines.Text(), "*") {
			continue
		}
		lines.Scan() // the length of the command's name
		if lines.Scan(); lines.Text() == "ping" {
			io.WriteString(conn, "+PONG\r\n")
		} else {
			io.WriteString(conn, "-ERR unknown command\r\n")
		}
	}
}
