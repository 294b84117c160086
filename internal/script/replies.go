package script

import (
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/script/sandbox"
)

const (
	priceReplyElement = 100
	priceReplyByte    = 3
	maxReplyNesting   = 128
)

func (c *call) listOf(strings [][]byte) *sandbox.Table {
	values := make([]sandbox.Value, len(strings))
	for i, s := range strings {
		c.ChargeString(len(s))
		values[i] = sandbox.String(s)
	}
	return c.NewList(values)
}

// valueOf converts the well-formed reply at the start of a string, and returns what follows it.
func (c *call) valueOf(reply string) (_ sandbox.Value, rest string) {
	c.Charge(priceReplyElement)
	line, rest, _ := strings.Cut(reply[1:], "\r\n")
	switch resp.Kind(reply[0]) {
	case resp.Simple:
		return c.wrap("ok", sandbox.String(line)), rest
	case resp.Error:
		return c.failure(line), rest
	case resp.Null:
		return sandbox.Nil, rest
	case resp.Double:
		n, _ := c.ToNumber(sandbox.String(line))
		return c.wrap("double", sandbox.Number(n)), rest
	}
	n, _ := strconv.Atoi(line)
	switch kind := resp.Kind(reply[0]); {
	case kind == resp.Integer:
		return sandbox.Number(n), rest
	case n < 0:
		return sandbox.Bool(false), rest
	case kind == resp.Bulk:
		return sandbox.String(rest[:n]), rest[n+len("\r\n"):]
	case kind == resp.Array:
		elements := make([]sandbox.Value, n)
		for i := range elements {
			elements[i], rest = c.valueOf(rest)
		}
		return c.NewList(elements), rest
	default:
		return c.collectionOf(kind == resp.Map, n, rest)
	}
}

// collectionOf converts the elements of a map or a set.
func (c *call) collectionOf(isMap bool, count int, rest string) (sandbox.Value, string) {
	t := c.NewTable()
	for range count {
		var key, value sandbox.Value = nil, sandbox.Bool(true)
		if key, rest = c.valueOf(rest); isMap {
			value, rest = c.valueOf(rest)
		}
		t.Set(c.Run, key, value)
	}
	if isMap {
		return c.wrap("map", t), rest
	}
	return c.wrap("set", t), rest
}

// appendValue appends a script's result to its reply.
func (c *call) appendValue(v sandbox.Value, depth int) {
	c.Charge(priceReplyElement)
	switch v := v.(type) {
	case sandbox.String:
		c.Charge(priceReplyByte * len(v))
		c.reply = resp.AppendBulkString(c.reply, string(v))
	case sandbox.Number:
		c.reply = resp.AppendInt(c.reply, sandbox.Truncate(float64(v)))
	case sandbox.Bool:
		if c.protocol == 3 {
			c.reply = resp.AppendBoolean(c.reply, bool(v))
		} else if v {
			c.reply = resp.AppendInt(c.reply, 1)
		} else {
			c.reply = resp.AppendNull(c.reply)
		}
	case *sandbox.Table:
		if depth == maxReplyNesting {
			c.Raise(c.failure("ERR reached lua stack limit"))
		}
		if !c.appendSpecial(v, depth+1) {
			c.appendArray(v, depth+1)
		}
	default:
		c.reply = resp.AppendNull(c.reply)
	}
}

// appendArray stops at the first nil.
func (c *call) appendArray(t *sandbox.Table, depth int) {
	count := 0
	for t.At(c.Run, count+1) != sandbox.Nil {
		count++
	}
	c.reply = resp.AppendArray(c.reply, count)
	for i := range count {
		c.appendValue(t.At(c.Run, i+1), depth)
	}
}

// appendSpecial appends a table that stands for something other than an array, if this one does.
// Big numbers and verbatim strings go as plain strings, as they do in RESP2.
func (c *call) appendSpecial(t *sandbox.Table, depth int) bool {
	if message, is := c.field(t, "err").(sandbox.String); is {
		c.Charge(priceReplyByte * len(message))
		c.reply = resp.AppendError(c.reply, errorText(message))
	} else if status, is := c.field(t, "ok").(sandbox.String); is {
		c.Charge(priceReplyByte * len(status))
		c.reply = resp.AppendSimple(c.reply, string(status))
	} else if n, is := c.field(t, "double").(sandbox.Number); is {
		c.reply = append(append(append(c.reply, byte(resp.Double)), strings.Replace(c.FormatNumber(float64(n), 17), "-nan", "nan", 1)...), "\r\n"...)
	} else if digits, is := c.field(t, "big_number").(sandbox.String); is {
		c.appendValue(digits, depth)
	} else if text, is := c.field(c.field(t, "verbatim_string"), "string").(sandbox.String); is {
		c.appendValue(text, depth)
	} else if members, is := c.field(t, "map").(*sandbox.Table); is {
		c.appendMembers(resp.AppendMap, members, 2, depth)
	} else if members, is := c.field(t, "set").(*sandbox.Table); is {
		c.appendMembers(resp.AppendSet, members, 1, depth)
	} else {
		return false
	}
	return true
}

// appendMembers appends each key of a table and, if the width is 2, its value.
func (c *call) appendMembers(header func([]byte, int) []byte, t *sandbox.Table, width, depth int) {
	count := 0
	for range t.All(c.Run) {
		count++
	}
	c.reply = header(c.reply, count)
	for key, value := range t.All(c.Run) {
		if c.appendValue(key, depth); width == 2 {
			c.appendValue(value, depth)
		}
	}
}
