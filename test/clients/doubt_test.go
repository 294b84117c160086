package clients

import (
	"bufio"
	"context"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tarrow/holdfast/internal/resp"
)

// An error speaks only of its own attempt. After one in doubt, the examples must not
// report a later attempt's error as if the write had not been applied.
func TestExamplesReportAnEarlierDoubt(t *testing.T) {
	needRedisPy(t)
	needIORedis(t)
	for language, args := range map[string][]string{
		"Python": {debianPython, "../../examples/python/assign.py"},
		"Node":   {"node", "../../examples/node/assign.js"},
	} {
		for first, inDoubt := range map[string]bool{"-UNKNOWN lost": true, hangUp: true, "-TRYAGAIN busy": false} {
			t.Run(language+"/"+first, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				example := exec.CommandContext(ctx, args[0], args[1:]...)
				example.Env = append(os.Environ(), "HOLDFAST_NODES="+playNode(t, first, "-CLUSTERDOWN alone", "-EXPIRED old"))
				text, _ := example.CombinedOutput()
				if !strings.Contains(string(text), "EXPIRED old") || strings.Contains(string(text), "may or may not have been applied") != inDoubt {
					t.Errorf("the example printed\n%s", text)
				}
			})
		}
	}
}

const hangUp = "hang up"

// playNode gives each ONCE the next of some replies, of which the last repeats. It returns its address.
func playNode(t *testing.T, replies ...string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	var writes atomic.Int64
	replyTo := func(name string) string {
		switch strings.ToUpper(name) {
		case "ONCE":
			return replies[min(int(writes.Add(1)), len(replies))-1]
		case "HELLO":
			return "-ERR unknown command 'HELLO'"
		}
		return "+OK"
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go playConnection(conn, replyTo)
		}
	}()
	return listener.Addr().String()
}

func playConnection(conn net.Conn, replyTo func(name string) string) {
	defer conn.Close()
	for reader := bufio.NewReader(conn); ; {
		command, err := resp.ReadReply(reader)
		if err != nil {
			return
		}
		reply := replyTo(command.Elements[0].Text)
		if reply == hangUp {
			return
		}
		conn.Write([]byte(reply + "\r\n"))
	}
}
