package main

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/tarrow/holdfast/internal/resp"
)

// user is one client of a load. After its first error, its connections do nothing.
type user struct {
	*cluster
	number int
	open   []net.Conn
	err    error
}

type connection struct {
	*user
	socket net.Conn
	in     *bufio.Reader
	out    []byte
}

// dial spreads the users over Holdfast's nodes, and takes them all to Valkey's primary.
func (u *user) dial() *connection {
	node := u.number % nodes
	if u.isValkey {
		node = 0
	}
	socket, err := net.Dial("tcp", clientAddress(node))
	if u.err = cmp.Or(u.err, err); err != nil {
		return &connection{user: u}
	}
	u.open, u.err = append(u.open, socket), cmp.Or(u.err, socket.SetDeadline(time.Now().Add(*warming+*duration+10*time.Second)))
	if u.tls != nil {
		socket = tls.Client(socket, u.tls)
	}
	c := &connection{user: u, socket: socket, in: bufio.NewReader(socket)}
	if u.password != "" {
		c.queue("AUTH", u.password)
		c.exchange(false, "OK")
	}
	return c
}

func (u *user) close() {
	for _, socket := range u.open {
		socket.Close()
	}
}

func (c *connection) queue(words ...string) { c.out = resp.AppendCommand(c.out, words...) }

func (c *connection) flush() {
	if c.err == nil {
		_, c.err = c.socket.Write(c.out)
	}
	c.out = c.out[:0]
}

// exchange sends what is queued, and checks the replies. Any writes are then on the disks of a majority.
func (c *connection) exchange(wrote bool, wants ...string) {
	waits := wrote && c.isValkey
	if waits {
		c.queue("WAITAOF", "1", strconv.Itoa(nodes/2), "0")
	}
	c.flush()
	for _, want := range wants {
		c.expect(want)
	}
	if !waits {
		return
	}
	if synced := c.next(); c.err == nil && (len(synced.Elements) != 2 || synced.Elements[0].Int != 1 || synced.Elements[1].Int < nodes/2) {
		c.err = fmt.Errorf("WAITAOF answered %s", show(synced))
	}
}

func (c *connection) next() (reply resp.Reply) {
	if c.err == nil {
		reply, c.err = resp.ReadReply(c.in)
	}
	return reply
}

func (c *connection) expect(want string) {
	if got := show(c.next()); c.err == nil && got != want {
		c.err = fmt.Errorf("client %d got %.150q, and not %.50q", c.number, got, want)
	}
}

func show(reply resp.Reply) string {
	switch reply.Kind {
	case resp.Integer:
		return strconv.FormatInt(reply.Int, 10)
	case resp.Array:
		var elements []string
		for _, element := range reply.Elements {
			elements = append(elements, show(element))
		}
		return list(elements...)
	}
	return reply.Text
}
