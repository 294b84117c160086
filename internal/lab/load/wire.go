package load

import (
	"bytes"
	"math/rand/v2"
	"strconv"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/lab/trips"
	"github.com/tarrow/holdfast/internal/resp"
)

// assignmentBytes is the size of an assigned value, which stands for a trip's ID.
const assignmentBytes = 24

// filler pads values. It is the same in every process, and does not compress.
var filler = func() []byte {
	b := make([]byte, 1<<16+maxValue)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // never fails
	return b
}()

// codec turns ops into commands, and replies into results. A value follows from
// the ID of its op, so the history holds only IDs and yet every byte is verified.
type codec struct {
	run                string // in every key, so that runs on one cluster stay apart
	cities             int
	minValue, maxValue int
	crossing           float64
	groups             []cluster.GroupID // by city
	out, scratch       []byte
}

func (g *Generator) newCodec() codec {
	return codec{run: g.Name, cities: g.workload.Cities, minValue: g.workload.MinValue, maxValue: g.workload.MaxValue, crossing: g.workload.Crossing, groups: g.groups}
}

// cityOf returns the city of one of a key's names. A trip across a border is in the next city that has another group, if any has.
func (c *codec) cityOf(k check.Key, second bool) uint16 {
	hash := (uint64(k.City)<<32 | uint64(k.Index) + 1) * 0x9e3779b97f4a7c15
	if !second || k.Space != check.Pair || float64(hash>>40) >= c.crossing*(1<<24) {
		return k.City
	}
	for step := 1; step < c.cities; step++ {
		if other := (int(k.City) + step) % c.cities; c.groups[other] != c.groups[k.City] {
			return uint16(other)
		}
	}
	return k.City
}

func appendCity(b []byte, city uint16) []byte {
	return append(strconv.AppendUint(append(b, "{city"...), uint64(city), 10), '}')
}

func (c *codec) words(words ...string) {
	for _, word := range words {
		c.out = resp.AppendBulkString(c.out, word)
	}
}

func (c *codec) command(arguments int, words ...string) {
	c.out = resp.AppendArray(c.out, arguments)
	c.words(words...)
}

func (c *codec) key(k check.Key, second bool) { c.out = resp.AppendBulk(c.out, c.nameOf(k, second)) }

// nameOf returns bytes that are valid until the codec's next call.
func (c *codec) nameOf(k check.Key, second bool) []byte {
	if trip, is := c.tripOf(k); is {
		c.scratch = trips.AppendKey(c.scratch[:0], trip)
		return c.scratch
	}
	b := appendCity(c.scratch[:0], k.City)
	if city := c.cityOf(k, second); city != k.City { // the driver's city follows, and is no tag
		b = append(appendCity(c.scratch[:0], city), strconv.Itoa(int(k.City))...)
	}
	b = append(append(b, ':'), c.run...)
	b = append(append(append(b, ':'), k.Space.Family(second)...), ':')
	c.scratch = strconv.AppendUint(b, uint64(k.Index), 10)
	return c.scratch
}

// valueOf returns bytes that are valid until the codec's next call.
func (c *codec) valueOf(space check.Space, id int64) []byte {
	if id == check.Absent {
		return nil
	}
	hash := uint64(id) * 0x9e3779b97f4a7c15
	size := assignmentBytes
	if space != check.Pair {
		size = c.minValue + int(hash>>16&0xfffffff)%(c.maxValue-c.minValue+1)
	}
	head := append(strconv.AppendInt(c.scratch[:0], id, 10), ':')
	c.scratch = append(head, filler[hash>>48:][:max(0, size-len(head))]...)
	return c.scratch
}

func (c *codec) value(space check.Space, id int64) {
	c.out = resp.AppendBulk(c.out, c.valueOf(space, id))
}

// encode returns the bytes to send, valid until the next call, and the number of
// replies that they will get.
func (c *codec) encode(r *request) (commands []byte, replies int) {
	c.out = c.out[:0]
	switch {
	case !r.Write && r.Key.Space == check.Hash:
		c.command(3, "HGET")
		c.key(r.Key, false)
		c.words("state")
	case !r.Write:
		c.command(2, "GET")
		c.key(r.Key, r.Second)
	case r.Key.Space == check.Twin:
		c.transaction(r)
		return c.out, 4
	default:
		c.once(r)
	}
	return c.out, 1
}

func (c *codec) transaction(r *request) {
	c.command(1, "MULTI")
	for _, second := range [...]bool{false, true} {
		c.command(3, "SET")
		c.key(r.Key, second)
		c.value(check.Twin, r.ID)
	}
	c.command(1, "EXEC")
}

func (c *codec) once(r *request) {
	switch space := r.Key.Space; space {
	case check.Register:
		c.command(5, "ONCE", r.requestID, "SET")
		c.key(r.Key, false)
		c.value(space, r.ID)
	case check.Hash:
		c.command(6, "ONCE", r.requestID, "HSET")
		c.key(r.Key, false)
		c.words("state")
		c.value(space, r.ID)
	case check.Counter:
		c.command(4, "ONCE", r.requestID, "INCR")
		c.key(r.Key, false)
	case check.Pair:
		c.command(9, "ONCE", r.requestID, "MCAS")
		for _, second := range [...]bool{false, true} {
			c.key(r.Key, second)
			if r.Decoy && r.Second == second {
				c.words("never written")
			} else {
				c.value(space, r.Expect)
			}
			c.value(space, r.ID)
		}
	}
}

// result returns what a reply other than an error means for op.
func (c *codec) result(op *check.Op, r reply) int64 {
	switch space := op.Key.Space; {
	case r.kind == resp.Null:
		return check.Absent
	case space == check.Counter || space == check.Pair && op.Write:
		if number, err := strconv.ParseInt(string(r.text), 10, 64); err == nil {
			return number
		}
	case op.Write:
		return 1
	default:
		head, _, _ := bytes.Cut(r.text, []byte{':'})
		if id, _ := strconv.ParseInt(string(head), 10, 64); id > 0 && bytes.Equal(r.text, c.valueOf(space, id)) {
			return id
		}
	}
	return check.Garbage
}

// reply is a RESP2 reply, still in its buffer. An array's elements are skipped.
type reply struct {
	kind resp.Kind
	text []byte
}

// cutReply takes one reply off the front of input, if all of it is there. Unlike
// resp.ReadReply it never waits and never allocates, which an event loop needs.
func cutReply(input []byte) (r reply, rest []byte, whole bool) {
	line, rest, whole := bytes.Cut(input, []byte("\r\n"))
	if !whole || len(line) == 0 {
		return reply{}, nil, false
	}
	r = reply{resp.Kind(line[0]), line[1:]}
	if r.kind != resp.Bulk && r.kind != resp.Array {
		return r, rest, true
	}
	size, _ := strconv.Atoi(string(r.text))
	switch {
	case size < 0:
		return reply{kind: resp.Null}, rest, true
	case r.kind == resp.Array:
		for ; size > 0 && whole; size-- {
			_, rest, whole = cutReply(rest)
		}
		return r, rest, whole
	case len(rest)-2 < size:
		return reply{}, nil, false
	}
	return reply{resp.Bulk, rest[:size]}, rest[size+2:], true
}
