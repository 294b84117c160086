package importing

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
)

// A standIn makes a server answer as another that the tests cannot install. It takes a command in capitals,
// and a function that gets the real server's reply to it.
type standIn func(command string, ask func() string) (reply string)

// behind gives flags that reach the source through a stand-in.
func (s source) behind(t *testing.T, answer standIn) []string {
	return append([]string{"--from", answer.listen(t, s.Options().Addr)}, s.flags[2:]...)
}

// listen takes the real server's address, and gives its own.
func (answer standIn) listen(t *testing.T, server string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go answer.serve(t.Context(), client, server)
		}
	}()
	return listener.Addr().String()
}

func (answer standIn) serve(ctx context.Context, client net.Conn, address string) {
	defer client.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer server.Close()
	requests, replies := bufio.NewReader(client), bufio.NewReader(server)
	for request, words := readMessage(requests); request != ""; request, words = readMessage(requests) {
		_, _ = io.WriteString(client, answer(strings.ToUpper(strings.Join(words, " ")), func() string {
			_, _ = io.WriteString(server, request) // a broken connection shows in the next read
			reply, _ := readMessage(replies)
			return reply
		}))
	}
}

// readMessage gives a message of RESP2 and the strings in it, or nothing at the end of the input.
func readMessage(r *bufio.Reader) (message string, words []string) {
	message, err := r.ReadString('\n')
	if err != nil {
		return "", nil
	}
	size, _ := strconv.Atoi(strings.TrimSpace(message[1:]))
	switch {
	case message[0] == '$' && size >= 0:
		word := make([]byte, size+2)
		_, _ = io.ReadFull(r, word) // the next read fails too
		return message + string(word), []string{string(word[:size])}
	case message[0] == '*':
		for range size {
			part, more := readMessage(r)
			message, words = message+part, append(words, more...)
		}
	}
	return message, words
}

func bulk(text string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text) }

// editInfo makes replacements in a reply to INFO, given as pairs of old and new.
func editInfo(reply string, pairs ...string) string {
	_, words := readMessage(bufio.NewReader(strings.NewReader(reply)))
	return bulk(strings.NewReplacer(pairs...).Replace(strings.Join(words, "")))
}

// withInfo is a stand-in that differs from the real server only in INFO.
func withInfo(pairs ...string) standIn {
	return func(command string, ask func() string) string {
		if strings.HasPrefix(command, "INFO") {
			return editInfo(ask(), pairs...)
		}
		return ask()
	}
}
