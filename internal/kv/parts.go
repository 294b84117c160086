package kv

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tarrow/holdfast/internal/level"
)

// Part is one of a client's commands or transactions, for those who count or show it and do not run it.
type Part struct {
	Write bool
	body  []byte
}

// Parts yields the requests of a batch, or else the request itself.
func (r *Request) Parts() iter.Seq[Part] {
	return func(yield func(Part) bool) {
		name, parts := cutItem(r.Body)
		if string(name) != batchName {
			yield(Part{r.Write, r.Body})
			return
		}
		for more := true; more && len(parts) > 0; {
			var encoded []byte
			encoded, parts = cutItem(parts)
			part, _ := DecodeRequest(encoded) // a malformed part has no body
			more = yield(Part{part.Write, part.Body})
		}
	}
}

// Keys returns the distinct keys among the first few that the part names. They alias the request.
func (p Part) Keys(most int) (keys [][]byte) {
	for c := range commandsIn(p.body) {
		spec := c.spec()
		if spec == nil || spec.WholeGroup() {
			continue
		}
		args := c.args(nil)
		if !spec.accepts(len(args)) {
			continue
		}
		list, step, err := spec.Keys(args)
		for i := 0; err == nil && i < len(list); i += step {
			if !slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, list[i]) }) {
				keys = append(keys, list[i])
			}
			if most--; most == 0 {
				return keys
			}
		}
	}
	return keys
}

// Words yields a command's name and arguments. For a transaction that is "exec", and then the words of each
// command. A message or a subscription has only its name.
func (r *Request) Words() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		switch {
		case r.Body == nil: // it is made once the transaction's watches have been answered
			yield([]byte(execName))
		case r.IsPost():
			yield([]byte("publish"))
		case r.isAttendance():
			yield([]byte("pubsub"))
		case r.IsLook():
			yield([]byte("subscribe"))
		default:
			for c := range commandsIn(r.Body) {
				if !c.yieldWords(yield) {
					return
				}
			}
		}
	}
}

func (c command) yieldWords(yield func([]byte) bool) (more bool) {
	more = yield(c.name)
	for i, rest := 1, c.rest; more && len(rest) > 0 && string(c.name) != execName; i++ {
		var word []byte
		if word, rest = cutItem(rest); i == 1 && isScript(c.name) {
			if rules, text := cutRules(word, level.Newest); rules != nil || string(c.name) == evalName || string(c.name) == evalReadName {
				word = text
			}
		}
		more = yield(word)
	}
	return more
}
