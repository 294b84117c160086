package resp

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strconv"
)

// AppendCommand appends a command as a client sends it.
func AppendCommand[T string | []byte](b []byte, args ...T) []byte {
	b = AppendArray(b, len(args))
	for _, arg := range args {
		b = AppendBulk(b, []byte(arg))
	}
	return b
}

// Kind is the type of a reply: its first byte on the wire.
type Kind byte

// The kinds of reply that Holdfast sends.
const (
	Simple  Kind = '+'
	Error   Kind = '-'
	Integer Kind = ':'
	Bulk    Kind = '$'
	Array   Kind = '*'
	Map     Kind = '%'
	Set     Kind = '~'
	Push    Kind = '>'
	Double  Kind = ','
	Boolean Kind = '#'
	Null    Kind = '_' // also RESP2's "$-1" and "*-1"
)

// Reply is a decoded reply.
type Reply struct {
	Kind     Kind
	Text     string  // of Simple, Error, Bulk, Double and Boolean
	Int      int64   // of Integer
	Elements []Reply // of Array and Set, and of Map as key, value, key, value
}

const maxReplyDepth = 16

// ReadReply reads one reply of either protocol version. An error reply is a
// Reply, not an error.
func ReadReply(r *bufio.Reader) (Reply, error) { return readReply(r, maxReplyDepth) }

func readReply(r *bufio.Reader, depth int) (Reply, error) {
	line, err := r.ReadSlice('\n')
	if err != nil {
		return Reply{}, err
	}
	line = bytes.TrimSuffix(line, []byte("\r\n"))
	if len(line) == 0 || depth == 0 {
		return Reply{}, ProtocolError("the reply is empty or nested too deeply")
	}
	reply, body := Reply{Kind: Kind(line[0])}, line[1:]
	switch reply.Kind {
	case Null:
	case Simple, Error, Double, Boolean:
		reply.Text = string(body)
	case Integer:
		reply.Int, err = strconv.ParseInt(string(body), 10, 64)
	case Bulk, Array, Map, Set:
		if string(body) == "-1" {
			return Reply{Kind: Null}, nil
		}
		size, valid := parseNumber(body, maxDeclaredBytes)
		if !valid {
			return Reply{}, ProtocolError(fmt.Sprintf("invalid length %q", line))
		}
		err = reply.readContents(r, size, depth)
	default:
		err = ProtocolError(fmt.Sprintf("unknown reply %q", line))
	}
	return reply, err
}

func (reply *Reply) readContents(r *bufio.Reader, size, depth int) error {
	if reply.Kind == Bulk {
		text := make([]byte, size+len("\r\n"))
		_, err := io.ReadFull(r, text)
		reply.Text = string(text[:size])
		return err
	}
	if reply.Kind == Map {
		size *= 2
	}
	for range size {
		element, err := readReply(r, depth-1)
		if err != nil {
			return err
		}
		reply.Elements = append(reply.Elements, element)
	}
	return nil
}
