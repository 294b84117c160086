package kv

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

// Peek is a try at an MGET or an EXISTS that spans slots, which logs nothing and holds no key. Each slot is read with the marks
// that WATCH would take. Once all have answered, each checks its marks. Both rounds wait for loans. If no
// key has changed, all had those values at any moment between the rounds.
type Peek struct {
	name    string
	keys    [][]byte
	slots   []uint16 // the home first
	reads   []Request
	checks  []Request
	replies [][]byte
}

// NewPeek returns nil unless the request is such a read.
func NewPeek(command *Request) *Peek {
	if name, _ := cutItem(command.Body); string(name) != "mget" && string(name) != "exists" {
		return nil
	}
	args, _ := splitItems(nil, command.Body)
	p := &Peek{name: string(args[0]), keys: args[1:]}
	var keys [][][]byte
	for _, key := range p.keys {
		slot := uint16(cluster.Slot(key))
		if !slices.Contains(p.slots, slot) {
			p.slots, keys = append(p.slots, slot), append(keys, nil)
		}
		place := slices.Index(p.slots, slot)
		keys[place] = append(keys[place], key)
	}
	for _, own := range keys {
		read, _ := prepare(append([][]byte{args[0]}, own...)) // PrepareAcross has checked all that it could refuse
		read.Body = append(appendItem(nil, peekName), read.Body...)
		p.reads = append(p.reads, read)
	}
	p.checks, p.replies = make([]Request, len(keys)), make([][]byte, len(keys))
	return p
}

// peek answers with the marks of a read's keys, and then its reply.
func peek(x *execution, args [][]byte) error {
	x.reply = resp.AppendArray(x.reply, 2)
	x.bulk(x.marks(args[2:]))
	return x.call(x.command(args[1]), args[1:])
}

// Reads returns the first round.
func (p *Peek) Reads() []Request { return p.reads }

// Take takes the reply to one of the Reads. It is not ok for an error, or for so much that only a Deal can say whether it is past the limit.
func (p *Peek) Take(place int, reply []byte) (ok bool) {
	if resp.Kind(reply[0]) != resp.Array || place > 0 && len(reply) > maxDealBytes {
		return false
	}
	parts := slices.Collect(resp.Elements(reply))
	marks, ok := bulkContents(parts[0])
	p.checks[place], p.replies[place] = p.reads[place], parts[1]
	p.checks[place].Body = appendItem(appendItem(nil, execName), marks)
	return ok
}

// Checks returns the second round, once all the Reads have been taken. The replies are for Holds.
func (p *Peek) Checks() []Request { return p.checks }

// Holds reports whether the reply to one of the Checks says that nothing has changed.
func (p *Peek) Holds(reply []byte) bool { return string(reply) == "*0\r\n" }

// Reply returns the client's, if every check holds.
func (p *Peek) Reply() []byte {
	if p.name == "exists" {
		var sum int64
		for _, reply := range p.replies {
			count, _ := parseInteger(bytes.TrimSpace(reply[1:]))
			sum += count
		}
		return resp.AppendInt(nil, sum)
	}
	var values [][][]byte
	for _, reply := range p.replies {
		values = append(values, slices.Collect(resp.Elements(reply)))
	}
	reply := resp.AppendArray(nil, len(p.keys))
	for _, key := range p.keys {
		own := &values[slices.Index(p.slots, uint16(cluster.Slot(key)))]
		reply, *own = append(reply, (*own)[0]...), (*own)[1:]
	}
	if len(reply) > MaxReply {
		return errorReply(errReplySize)
	}
	return reply
}
