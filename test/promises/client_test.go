package promises

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

const (
	password = "promises"
	null     = "(nil)"

	// patience is well over the promised 3 s, so that a late reply is measured and not just missed.
	patience = 5 * time.Second
)

type command = []string

// A connection speaks RESP2. It renders each reply as text: an error begins with "-", and an array
// reads "[a b]". That is unambiguous because no value that the checks store looks like either.
type connection struct {
	net.Conn
	replies           *bufio.Reader
	node, incarnation int
	authenticated     bool
}

// ask sends the commands in one write, and returns the replies that came. AUTH travels with the
// first of them, so that a paused node finds real requests waiting when it wakes.
func (c *connection) ask(commands ...command) (replies []string, err error) {
	if !c.authenticated {
		c.authenticated = true
		replies, err = c.ask(append([]command{{"AUTH", password}}, commands...)...)
		return replies[min(1, len(replies)):], err
	}
	var request []byte
	for _, arguments := range commands {
		request = fmt.Appendf(request, "*%d\r\n", len(arguments))
		for _, argument := range arguments {
			request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(argument), argument)
		}
	}
	if err := c.SetDeadline(time.Now().Add(patience)); err != nil {
		return nil, err
	}
	if _, err := c.Write(request); err != nil {
		return nil, err
	}
	for range commands {
		reply, err := readReply(c.replies)
		if err != nil {
			return replies, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

func readReply(from *bufio.Reader) (string, error) {
	line, err := from.ReadString('\n')
	if err != nil {
		return "", err
	}
	kind, rest := line[0], strings.TrimSpace(line[1:])
	switch kind {
	case '+', ':':
		return rest, nil
	case '-':
		return "-" + rest, nil
	}
	size, err := strconv.Atoi(rest)
	switch {
	case err != nil || kind != '$' && kind != '*':
		return "", fmt.Errorf("not a RESP2 reply: %q", line)
	case size < 0:
		return null, nil
	case kind == '$':
		text := make([]byte, size+2)
		_, err := io.ReadFull(from, text)
		return string(text[:size]), err
	}
	elements := make([]string, size)
	for i := range elements {
		if elements[i], err = readReply(from); err != nil {
			return "", err
		}
	}
	return array(elements...), nil
}

func array(elements ...string) string { return "[" + strings.Join(elements, " ") + "]" }

func elementsOf(reply string) []string {
	return strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(reply))
}

func transaction(commands ...command) []command {
	return append(append([]command{{"MULTI"}}, commands...), command{"EXEC"})
}

// once puts a command under a new request ID with the given date.
func once(date time.Time, arguments ...string) command {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(date.UnixMilli())<<16)
	rand.Read(id[6:])
	id[6], id[8] = 0x70|id[6]&0x0f, 0x80|id[8]&0x3f
	text := fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
	return append(command{"ONCE", text}, arguments...)
}

// tagFor returns a hash tag whose slot belongs to the group.
func tagFor(group, groups int) string {
	for n := 0; ; n++ {
		tag := strconv.Itoa(n)
		var crc uint16
		for _, b := range []byte(tag) {
			crc ^= uint16(b) << 8
			for range 8 {
				crc = crc<<1 ^ crc>>15*0x1021
			}
		}
		if int(crc%16384)*groups/16384 == group {
			return "{" + tag + "}"
		}
	}
}
