package importer

import (
	"context"
	"slices"

	"github.com/redis/go-redis/v9"
)

// A page of a collection has up to pageSize rows, and about pageBytes.
const (
	pageSize  = 1000
	pageBytes = 128 << 10
)

// A reading is the questions about many keys, which share pipelines.
type reading struct {
	*server
	commands  []command
	questions []question // one for each command
	vanished  []*value
	retyped   map[*value]keyReader // those that are not of the type that they were taken for
}

// A question says what to do with the reply to a read, which may be to ask more.
type question struct {
	keyReader
	take   func(r keyReader, reply any)
	excuse func(r keyReader, err error) bool // if set, it may deal with an error
}

// A keyReader fills in one value.
type keyReader struct {
	key   any // a string
	value *value
	*reading
}

// askEach asks about one side of each rewrite. A value that changes meanwhile may come out as a mix of old
// and new, or as absent. That is put right when the change is announced, or by the next pass.
func (s *server) askEach(ctx context.Context, rewrites []*rewrite, side func(*rewrite) *value, ask func(keyReader)) error {
	r := &reading{server: s, retyped: map[*value]keyReader{}}
	r.commands, r.questions = make([]command, 0, 2*len(rewrites)), make([]question, 0, 2*len(rewrites))
	for _, w := range rewrites {
		ask(keyReader{w.key, side(w), r})
	}
	if err := r.run(ctx); err != nil {
		return err
	}
	for v, again := range r.retyped {
		v.discard()
		again.ask(command{"TYPE", again.key}, func(r keyReader, kind any) {
			r.takeKind(kind)
			r.value.estimate = heldBytes
			r.read()
		})
	}
	r.retyped = nil // one that changes its type again counts as absent
	return r.run(ctx)
}

func (r *reading) run(ctx context.Context) error {
	for len(r.questions) > 0 {
		commands, asked := r.commands, r.questions
		r.commands, r.questions = nil, nil
		outcomes, err := r.exchangeAll(ctx, commands, asked)
		if err != nil {
			return err
		}
		for i, q := range asked {
			switch err := outcomes[i].Err(); {
			case err == nil:
				q.take(q.keyReader, outcomes[i].Val())
			case failure(outcomes[i]) == nil, hasCode(err, "ERR no such key"), r.retyped == nil && hasCode(err, "WRONGTYPE", "NOGROUP"):
				q.vanish()
			case hasCode(err, "WRONGTYPE", "NOGROUP"):
				r.retyped[q.value] = q.keyReader
			case q.excuse == nil || !q.excuse(q.keyReader, err):
				q.value.unread = r.blameCall(outcomes[i])
			}
		}
	}
	for _, v := range r.vanished {
		if v.unread == nil {
			v.discard()
		}
	}
	r.vanished = nil
	return nil
}

func (r *reading) exchangeAll(ctx context.Context, commands []command, asked []question) ([]*redis.Cmd, error) {
	if r.largestReply > 0 {
		return r.exchangeBounded(ctx, commands, asked)
	}
	return r.exchange(ctx, len(commands), func(i int) []command { return commands[i : i+1] })
}

// ask gives a question that may be amended until the next is asked.
func (r keyReader) ask(c command, take func(r keyReader, reply any)) *question {
	r.commands, r.questions = append(r.commands, c), append(r.questions, question{keyReader: r, take: take})
	return &r.questions[len(r.questions)-1]
}

func (r keyReader) vanish() { r.vanished = append(r.vanished, r.value) }

// inspect learns the key's type, and roughly its size.
func (r keyReader) inspect() {
	r.ask(command{"TYPE", r.key}, keyReader.takeKind)
	q := r.ask(command{"MEMORY", "USAGE", r.key}, func(r keyReader, bytes any) { r.value.estimate = int(number(bytes)) })
	q.excuse = func(r keyReader, _ error) bool { // some services lack the command
		r.value.estimate = shareBytes / 64
		if r.hasMemoryLimit {
			r.value.estimate = maxElement
		}
		return true
	}
}

func (r keyReader) takeKind(kind any) {
	if kind != "none" {
		r.value.kind = text(kind)
	}
}

// read fills in a value whose type is known or guessed.
func (r keyReader) read() {
	if r.value.unread != nil {
		return
	}
	switch r.value.kind {
	case "string":
		get := command{"GET", r.key}
		if r.value.estimate > maxElement {
			get = command{"GETRANGE", r.key, 0, maxElement} // one byte more than fits
		}
		r.ask(get, func(r keyReader, reply any) { r.add(item{text: text(reply)}) })
	case "list":
		r.readList(0, r.firstPage())
	case "set":
		r.readMembers("SSCAN", 1, "0", r.firstPage())
	case "hash":
		r.readMembers("HSCAN", 2, "0", r.firstPage())
	case "zset":
		r.readMembers("ZSCAN", 2, "0", r.firstPage())
	case "stream":
		r.readStream()
	case "":
		return
	}
	r.ask(command{"PEXPIRETIME", r.key}, func(r keyReader, reply any) {
		if r.value.deadline = deadlineOf(reply); r.value.deadline < 0 {
			r.vanish()
		} else {
			r.countKey(r.value.deadline)
		}
	})
}

func (r keyReader) add(i item) { r.value.add(i, r.spillDir) }

// deadlineOf reads a reply of PEXPIRETIME. It is negative for something that is gone.
func deadlineOf(reply any) int64 {
	if number(reply) == -1 {
		return 0
	}
	return number(reply)
}

// firstPage is short for a large value, whose rows may be long.
func (r keyReader) firstPage() int {
	if r.value.estimate > pageBytes {
		return 4
	}
	return pageSize
}

// nextPage gives the size of the page that follows a reply to one of size rows.
func nextPage(size int, reply any) int {
	return max(1, min(pageSize, 16*size, size*pageBytes/(bytesIn(reply)+1)))
}

func bytesIn(reply any) int {
	bytes := len(text(reply))
	for _, part := range array(reply) {
		bytes += bytesIn(part)
	}
	return bytes
}

// askPage asks for size rows, or for fewer if the reply would be too large. It gives take the size of
// the next page, or 0 after the last.
func (r keyReader) askPage(size int, page func(size int) command, take func(rows []any, next int)) {
	c, full := page(size), size
	if r.holdfast && c[0] == "XPENDING" { // it gives a short page in place of a refusal, so only an empty one is the last
		full = 1
	}
	q := r.ask(c, func(r keyReader, reply any) {
		if len(array(reply)) < full || r.value.flaw != "" {
			take(array(reply), 0)
		} else {
			take(array(reply), nextPage(size, reply))
		}
	})
	q.retrySmaller(size, func(size int) { r.askPage(size, page, take) })
}

// retrySmaller deals with the failure of a page of several rows by asking for fewer.
func (q *question) retrySmaller(size int, ask func(size int)) {
	q.excuse = func(keyReader, error) bool {
		if size > 1 {
			ask(max(size/6, 1))
		}
		return size > 1
	}
}

func (r keyReader) readList(from, size int) {
	page := func(size int) command { return command{"LRANGE", r.key, from, from + size - 1} }
	r.askPage(size, page, func(rows []any, next int) {
		for _, row := range rows {
			r.add(item{text: text(row)})
		}
		if next > 0 {
			r.readList(from+len(rows), next)
		} else {
			r.endCollection()
		}
	})
}

func (r keyReader) endCollection() {
	if r.value.items.count == 0 && r.value.flaw == "" {
		r.vanish()
	}
}

// readMembers scans a collection whose members each take width places in a reply.
func (r keyReader) readMembers(scan string, width int, cursor string, size int) {
	q := r.ask(command{scan, r.key, cursor, "COUNT", size}, func(r keyReader, reply any) {
		next, rows := text(at(array(reply), 0)), array(at(array(reply), 1))
		members := make([]item, 0, len(rows)/width)
		for row := range slices.Chunk(rows, width) {
			member := item{name: text(row[0]), text: text(at(row, 1))}
			if r.value.kind == "zset" {
				member.text = respell(member.text)
			}
			members = append(members, member)
		}
		switch {
		case len(members) > 0 && r.value.kind == "hash" && !r.noFieldDeadlines.Load():
			r.readDeadlines("HPEXPIRETIME", "FIELDS", members, cursor, next)
		case len(members) > 0 && r.value.kind == "set" && r.membersMayExpire:
			r.readDeadlines("SPEXPIRETIME", "MEMBERS", members, cursor, next)
		default:
			r.addMembers(members, cursor, next)
		}
		if next != "0" && r.value.flaw == "" {
			r.readMembers(scan, width, next, nextPage(size, reply))
		}
	})
	q.retrySmaller(size, func(size int) { r.readMembers(scan, width, cursor, size) })
}

// addMembers takes the page that lies between two cursors.
func (r keyReader) addMembers(members []item, cursor, next string) {
	for _, member := range members {
		if member.deadline > 0 && r.value.kind == "set" {
			r.value.flaw = "some of its members expire, and those of Holdfast's sets cannot"
		}
		if member.deadline >= 0 {
			r.add(member)
		}
	}
	if next != "0" {
		return
	}
	if r.endCollection(); cursor != "0" { // a small hash comes in one page, and keeps its order
		r.value.items.sortByName()
	}
}

func (r keyReader) readDeadlines(verb, keyword string, members []item, cursor, next string) {
	c := append(make(command, 0, 4+len(members)), verb, r.key, keyword, len(members))
	for _, member := range members {
		c = append(c, member.name)
	}
	q := r.ask(c, func(r keyReader, reply any) {
		for i := range members {
			members[i].deadline = deadlineOf(at(array(reply), i))
		}
		r.addMembers(members, cursor, next)
	})
	q.excuse = func(r keyReader, err error) bool {
		_, single := r.UniversalClient.(*redis.Client) // a cluster may mix versions
		unknown := hasCode(err, "ERR unknown command")
		if single && unknown && r.value.kind == "hash" {
			r.noFieldDeadlines.Store(true)
		}
		r.addMembers(members, cursor, next)
		return unknown
	}
}
