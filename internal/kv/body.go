package kv

import (
	"encoding/binary"
	"iter"
)

// command is one of the commands in a request's body, still encoded.
type command struct {
	// name is empty if the command is malformed, and rest is the list of its arguments.
	name, rest []byte
	// nested says that it is part of a batch or a transaction, and queued that it is the latter.
	nested, queued bool
}

func (c command) spec() *Spec { return specsByName[string(c.name)] }

// args appends the name and the arguments to list, as far as they are well-formed.
func (c command) args(list [][]byte) [][]byte {
	list, _ = splitItems(append(list, c.name), c.rest)
	return list
}

// commandsIn yields the commands of a body: itself, or those of its batch or transaction. A
// transaction first comes itself, under execName, with its watches as its first argument.
func commandsIn(body []byte) iter.Seq[command] {
	return func(yield func(command) bool) {
		name, parts := cutItem(body)
		if string(name) != batchName {
			yieldCommands(command{name: name, rest: parts}, yield)
			return
		}
		for more := true; more && len(parts) > 0; {
			var encoded []byte
			encoded, parts = cutItem(parts)
			part, _ := DecodeRequest(encoded) // a malformed part has no body
			c := command{nested: true}
			c.name, c.rest = cutItem(part.Body)
			more = yieldCommands(c, yield)
		}
	}
}

func yieldCommands(c command, yield func(command) bool) (more bool) {
	if more = yield(c); string(c.name) != execName {
		return more
	}
	for _, commands := cutItem(c.rest); more && len(commands) > 0; {
		var body []byte
		body, commands = cutItem(commands)
		c = command{nested: true, queued: true}
		c.name, c.rest = cutItem(body)
		more = yield(c)
	}
	return more
}

// cutItem takes the first item off a list. A malformed list has none.
func cutItem(list []byte) (item, rest []byte) {
	size, n := binary.Uvarint(list)
	if n <= 0 || size > uint64(len(list)-n) {
		return nil, nil
	}
	return list[n:][:size], list[n:][size:]
}
