package importer

import (
	"context"
	"fmt"
	"slices"
	"strconv"
)

const pageSize = 1000

// A question is a read, and what to do with its reply, which may be to ask more.
type question struct {
	command command
	about   *value
	take    func(reply any)
	excuse  func(error) bool // if set, it may deal with an error
}

// A keyReader fills in one value. Its questions share pipelines with those of other keys.
type keyReader struct {
	key   string
	value *value
	queue *[]*question
}

// read gives the values of keys. One that changes meanwhile may come out as a mix of old and new, or as absent.
// That is put right when the change is announced, or by the next pass.
func (s server) read(ctx context.Context, keys []string) ([]*value, error) {
	var queue []*question
	var values, vanished []*value
	for _, key := range keys {
		r := keyReader{key, new(value), &queue}
		values = append(values, r.value)
		if s.role == "source" || len(key) <= maxKey {
			r.ask(command{"TYPE", key}, r.readKind)
		}
	}
	for len(queue) > 0 {
		asked, units := queue, make([][]command, len(queue))
		queue = nil
		for i, q := range asked {
			units[i] = []command{q.command}
		}
		outcomes, err := s.exchange(ctx, units)
		if err != nil {
			return nil, err
		}
		for i, q := range asked {
			switch err := outcomes[i].Err(); {
			case err == nil:
				q.take(outcomes[i].Val())
			case failure(outcomes[i]) == nil, hasCode(err, "WRONGTYPE", "NOGROUP", "ERR no such key"):
				vanished = append(vanished, q.about)
			case q.excuse == nil || !q.excuse(err):
				return nil, s.blame(fmt.Errorf("%.100q: %w", q.command[:2], err))
			}
		}
	}
	for _, v := range vanished {
		*v = value{}
	}
	for _, v := range values {
		v.items = slices.DeleteFunc(v.items, func(i item) bool { return i.deadline < 0 })
		if v.deadline < 0 || len(v.items) == 0 && (v.unordered() || v.kind == "list") {
			*v = value{}
		}
	}
	return values, nil
}

func (r keyReader) ask(c command, take func(reply any)) *question {
	q := &question{command: c, about: r.value, take: take}
	*r.queue = append(*r.queue, q)
	return q
}

// askPage asks for size rows, or for fewer if the reply would be too large.
func (r keyReader) askPage(size int, page func(size int) command, take func(rows []any, full bool)) {
	q := r.ask(page(size), func(reply any) { take(array(reply), len(array(reply)) == size) })
	q.excuse = func(error) bool {
		if size > 1 {
			r.askPage(max(size/6, 1), page, take)
		}
		return size > 1
	}
}

// deadlineOf reads a reply of PEXPIRETIME. It is negative for something that is gone.
func deadlineOf(reply any) int64 {
	if number(reply) == -1 {
		return 0
	}
	return number(reply)
}

func (r keyReader) readKind(kind any) {
	if kind == "none" {
		return
	}
	r.value.kind = text(kind)
	r.ask(command{"PEXPIRETIME", r.key}, func(reply any) { r.value.deadline = deadlineOf(reply) })
	switch kind {
	case "string":
		r.ask(command{"GET", r.key}, func(reply any) { r.value.items = []item{{text: text(reply)}} })
	case "list":
		r.readList()
	case "set":
		r.readMembers("SSCAN", 1, "0", map[string]bool{})
	case "hash":
		r.readMembers("HSCAN", 2, "0", map[string]bool{})
	case "zset":
		r.readMembers("ZSCAN", 2, "0", map[string]bool{})
	case "stream":
		r.readStream()
	}
}

func (r keyReader) readList() {
	from := len(r.value.items)
	page := func(size int) command { return command{"LRANGE", r.key, from, from + size - 1} }
	r.askPage(pageSize, page, func(rows []any, full bool) {
		for _, row := range rows {
			r.value.items = append(r.value.items, item{text: text(row)})
		}
		if full {
			r.readList()
		}
	})
}

// readMembers scans a collection whose members each take width places in a reply.
func (r keyReader) readMembers(scan string, width int, cursor string, seen map[string]bool) {
	v := r.value
	r.ask(command{scan, r.key, cursor, "COUNT", pageSize}, func(reply any) {
		first := len(v.items)
		for row := range slices.Chunk(array(at(array(reply), 1)), width) {
			member := item{name: text(row[0]), text: text(at(row, 1))}
			if v.kind == "zset" {
				if score, err := strconv.ParseFloat(member.text, 64); err == nil {
					member.text = scoreText(score)
				}
			}
			if !seen[member.name] {
				seen[member.name] = true
				v.items = append(v.items, member)
			}
		}
		if v.kind == "hash" && len(v.items) > first {
			r.readFieldDeadlines(first)
		}
		if next := text(at(array(reply), 0)); next != "0" {
			r.readMembers(scan, width, next, seen)
		}
	})
}

func (r keyReader) readFieldDeadlines(first int) {
	fields := r.value.items[first:]
	c := command{"HPEXPIRETIME", r.key, "FIELDS", len(fields)}
	for _, field := range fields {
		c = append(c, field.name)
	}
	q := r.ask(c, func(reply any) {
		for i := range fields {
			r.value.items[first+i].deadline = deadlineOf(at(array(reply), i))
		}
	})
	q.excuse = func(err error) bool { return hasCode(err, "ERR unknown command") } // before Redis 7.4 and Valkey 9
}
