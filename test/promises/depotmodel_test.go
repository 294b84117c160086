package promises

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/anishathalye/porcupine"
)

// A sequence is a list of words, each followed by a space. Unlike a slice, it can be compared.
type sequence string

func (s sequence) words() []string { return strings.Fields(string(s)) }
func (s sequence) length() int     { return strings.Count(string(s), " ") }

func (s *sequence) push(words ...string) { *s += sequence(strings.Join(words, " ") + " ") }

func (s *sequence) pop() string {
	head, rest, _ := strings.Cut(string(*s), " ")
	*s = sequence(rest)
	return head
}

// A depotState relies on the load, which never adds a member twice and gives each the score 0.
type depotState struct {
	queue, taken, ranked, stream sequence
	seen, delivered              int      // how many members the set has, and how many entries the group was given
	pending                      sequence // the IDs of those that are not acknowledged
}

// entryID counts from 1, as XADD does when it is given 0-*.
func entryID(n int) string { return fmt.Sprint("0-", n) }

func (s *depotState) entry(n int) string {
	return array(entryID(n), array("job", s.stream.words()[n-1]))
}

// entryAfter is the reply to a read of one entry of one stream.
func (s *depotState) entryAfter(key string, n int) string {
	if n >= s.stream.length() {
		return null
	}
	return array(array(key, array(s.entry(n+1))))
}

func (s *depotState) list(key string) *sequence {
	if strings.HasSuffix(key, takenKey) {
		return &s.taken
	}
	return &s.queue
}

// apply runs a command as Redis does. A blocking one that times out found nothing at some moment of its wait.
func (s *depotState) apply(c command) (reply string) {
	if slices.Contains(c, decliningScript) {
		return "-DECLINED on purpose"
	}
	switch c[0] {
	case "ONCE":
		return s.apply(c[2:])
	case "XGROUP":
		return "OK"
	case "RPUSH":
		s.list(c[1]).push(c[2:]...)
		return strconv.Itoa(s.list(c[1]).length())
	case "SADD":
		s.seen += len(c[2:])
		return strconv.Itoa(len(c[2:]))
	case "ZADD":
		members := s.ranked.words()
		for pair := range slices.Chunk(c[2:], 2) {
			members = append(members, pair[1])
		}
		slices.Sort(members)
		s.ranked = ""
		s.ranked.push(members...)
		return strconv.Itoa(len(c[2:]) / 2)
	case "BZPOPMIN":
		if s.ranked == "" {
			return null
		}
		return array(c[1], s.ranked.pop(), "0")
	case "BLPOP", "BLMOVE", "EVAL":
		return s.take(c)
	case "XADD":
		s.stream.push(c[4])
		return entryID(s.stream.length())
	case "XREADGROUP":
		if reply = s.entryAfter(c[len(c)-2], s.delivered); reply != null {
			s.delivered++
			s.pending.push(entryID(s.delivered))
		}
		return reply
	case "XACK":
		before := s.pending.length()
		s.pending = sequence(strings.Replace(string(s.pending), c[3]+" ", "", 1))
		return strconv.Itoa(before - s.pending.length())
	}
	return s.read(c)
}

// take runs the commands that pop the queue.
func (s *depotState) take(c command) (reply string) {
	if s.queue == "" {
		return null
	}
	job := s.queue.pop()
	switch c[0] {
	case "BLPOP":
		return array(c[1], job)
	case "BLMOVE":
		s.taken.push(job)
		return job
	}
	s.seen++
	s.stream.push(job)
	return array(job, entryID(s.stream.length()))
}

func (s *depotState) read(c command) (reply string) {
	switch c[0] {
	case "LRANGE":
		return array(s.list(c[1]).words()...)
	case "ZRANGE":
		return array(s.ranked.words()...)
	case "SCARD":
		return strconv.Itoa(s.seen)
	case "EVAL_RO":
		return fmt.Sprint([]int{s.queue.length(), s.seen, s.stream.length()})
	case "XRANGE":
		var entries []string
		for n := range s.stream.length() {
			entries = append(entries, s.entry(n+1))
		}
		return array(entries...)
	case "XREAD":
		n, _ := strconv.Atoi(strings.TrimPrefix(c[len(c)-1], "0-"))
		return s.entryAfter(c[len(c)-2], n)
	case "XPENDING":
		ids := s.pending.words()
		if len(ids) == 0 {
			return array("0", null, null, null)
		}
		count := strconv.Itoa(len(ids))
		return array(count, ids[0], ids[len(ids)-1], array(array("ann", count)))
	}
	panic("the model lacks " + c[0])
}

var depotModel = porcupine.Model{
	Init: func() any { return depotState{} },
	Step: func(before, input, output any) (bool, any) {
		s, result := before.(depotState), output.(outcome)
		reply := replyOf(input.(*operation), s.apply)
		return !result.answered() || result.reply == reply, s
	},
}
