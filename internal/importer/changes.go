package importer

import (
	"iter"
	"slices"
	"time"
)

// An editor gives the commands that turn what the target has at a key into what is wanted.
type editor struct {
	key        string
	have, want *value
	emit       func(command)
}

func changes(key string, have, want *value, emit func(command)) {
	if want.kind == "string" {
		set := append(make(command, 0, 6), "SET", key, want.items.held[0].text)
		if have.absent() {
			set = append(set, "NX")
		}
		if want.deadline != 0 {
			set = append(set, "PXAT", want.deadline)
		}
		emit(set)
		return
	}
	e := editor{key, have, want, emit}
	if !have.absent() && !e.canPatch() {
		emit(command{"DEL", key})
		e.have = new(value)
	} else if have.deadline != 0 && have.deadline != want.deadline {
		emit(command{"PERSIST", key})
	}
	switch want.kind {
	case "list":
		e.editList()
	case "set":
		e.editMembers("SADD", "SREM")
	case "zset":
		e.editMembers("ZADD", "ZREM")
	case "hash":
		e.editMembers("HSET", "HDEL")
	case "stream":
		e.editStream()
	}
	if want.deadline != 0 {
		emit(command{"PEXPIREAT", key, want.deadline})
	}
}

func (e editor) canPatch() bool {
	have, want := e.have, e.want
	switch {
	case have.kind != want.kind:
		return false
	case have.items.lastToLive == nil && want.items.lastToLive != nil:
		return false // a large hash cannot be given its first field's deadline
	case have.deadline != 0 && have.deadline != want.deadline && have.deadline < time.Now().Add(5*patience).UnixMilli():
		return false // it might expire just before it is patched, and keep nothing but the patch
	}
	return want.kind != "stream" || e.canPatchStream()
}

func (e editor) editMembers(add, remove string) {
	have, want := &e.have.items, &e.want.items
	if e.have.absent() {
		e.spread(add, func(yield func(item) bool) {
			first := want.lastToLive // a hash gets a deadline while it is small
			if first == nil || yield(*first) {
				want.all(func(i item) bool { return first != nil && i == *first || yield(i) })
			}
		})
		return
	}
	have.sortByName()
	want.sortByName()
	e.spread(add, func(yield func(item) bool) {
		join(have.cursor(), want.cursor())(func(p pair) bool { return !p.wanted || p.isHeld && p.have == p.want || yield(p.want) })
	})
	e.spread(remove, func(yield func(item) bool) {
		join(have.cursor(), want.cursor())(func(p pair) bool { return p.wanted || yield(item{name: p.name}) })
	})
}

// editList keeps one run of elements that both lists have, which is most of a queue or a log.
func (e editor) editList() {
	have, want := &e.have.items, &e.want.items
	var pushed []item // what is wanted before the run
	dropped, kept := 0, 0
	if !e.have.absent() {
		dropped, _ = placeOfHead(want, have)
		kept = commonRun(have.cursor().skip(dropped), want.cursor())
		if place, bytes := placeOfHead(have, want); place > 0 && bytes < 4*heldBytes {
			rest := want.cursor()
			for range place {
				i, _ := rest()
				pushed = append(pushed, i)
			}
			if run := commonRun(have.cursor(), rest); run > kept {
				dropped, kept = 0, run
			} else {
				pushed = nil
			}
		}
	}
	if kept == 0 && have.count > 0 {
		e.emit(command{"DEL", e.key})
	} else if kept < have.count {
		e.emit(command{"LTRIM", e.key, dropped, dropped + kept - 1})
	}
	slices.Reverse(pushed)
	e.spread("LPUSH", slices.Values(pushed))
	e.spread("RPUSH", want.cursor().skip(len(pushed)+kept).rest)
}

// placeOfHead counts the elements of a list, and their bytes, that come before the first of another.
func placeOfHead(other, list *items) (place, bytes int) {
	head, _ := other.cursor()()
	for i := range list.all {
		if i == head {
			break
		}
		place, bytes = place+1, bytes+i.size()
	}
	return place, bytes
}

func commonRun(a, b cursor) (length int) {
	for i := range a.rest {
		if other, ok := b(); !ok || other != i {
			break
		}
		length++
	}
	return length
}

// spread applies verb to items in as many commands as they need, and gives the items their deadlines.
func (e editor) spread(verb string, items iter.Seq[item]) {
	var c command
	var deadlines []command
	var size int
	flush := func() {
		e.emit(c)
		for _, deadline := range deadlines {
			e.emit(deadline)
		}
		c, deadlines, size = nil, nil, 0
	}
	for i := range items {
		if c == nil {
			c = append(make(command, 0, 8), verb, e.key)
		}
		switch verb {
		case "RPUSH", "LPUSH":
			c = append(c, i.text)
		case "HSET":
			c = append(c, i.name, i.text)
		case "ZADD":
			c = append(c, i.text, i.name)
		default:
			c = append(c, i.name)
		}
		if i.expires() {
			deadlines = append(deadlines, command{"HPEXPIREAT", e.key, i.deadline, "FIELDS", 1, i.name})
		}
		if size += len(i.name) + len(i.text); len(c) >= fullArguments || size >= fullBytes {
			flush()
		}
	}
	if c != nil {
		flush()
	}
}
