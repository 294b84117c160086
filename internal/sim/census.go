package sim

import (
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
)

// scanEnded starts the reply to a SCAN that has reached the last key.
const scanEnded = "*2\r\n$1\r\n0\r\n"

// census checks the commands that are about a whole group. It sets new keys and
// sometimes flushes them all, and checks what SCAN lists and DBSIZE counts.
type census struct {
	*Clients
	group         cluster.GroupID
	sets, flushes []*timedCall
	// events orders beginnings and ends, many of which share one instant.
	events int
}

type timedCall struct {
	*Call
	began, ended int
}

func (t *timedCall) servedBefore(other *timedCall) bool { return t.Served() && t.ended < other.began }

func (s *census) step() {
	countAtLeaders := func(write *timedCall) {
		if write.Served() {
			s.Checked[strings.ToLower(write.Args[0])]++
			s.askLeaders(s.group, s.count)
		}
	}
	switch roll := s.cluster.random.IntN(20); {
	case roll == 0:
		s.flushes = append(s.flushes, s.call(s.anyNode(), countAtLeaders, "FLUSHALL"))
	case roll < 5:
		s.count(s.anyNode())
	default:
		s.sets = append(s.sets, s.call(s.anyNode(), countAtLeaders, "SET", s.pairs[s.group].tag+s.token(), "v"))
	}
}

func (s *census) call(n *Node, done func(*timedCall), args ...string) *timedCall {
	s.events++
	t := &timedCall{Call: n.submit(s.group, single(args...)), began: s.events}
	s.await(t.Call, func(*Call) {
		s.events++
		t.ended = s.events
		done(t)
	})
	return t
}

func (s *census) count(n *Node) {
	if s.cluster.chance(0.5) {
		s.call(n, s.checkSize, "DBSIZE")
	} else {
		s.call(n, s.checkScan, "SCAN", "0", "MATCH", "*<*", "COUNT", "1000")
	}
}

func (s *census) checkSize(read *timedCall) {
	if !read.Served() {
		return
	}
	const probeKeys = 1
	certain, possible := s.keysDuring(read)
	if size := integer(read.Reply); size < len(certain) || size > len(possible)+probeKeys {
		s.cluster.Failf("%s counts %d keys in group %d, which holds from %d to %d", read.Node.Name, size, s.group, len(certain), len(possible))
	}
	s.Checked["dbsize"]++
}

func (s *census) checkScan(read *timedCall) {
	if !strings.HasPrefix(read.Reply, scanEnded) {
		return
	}
	certain, possible := s.keysDuring(read)
	for _, key := range values(read.Reply)[1:] {
		if delete(certain, key); !possible[key] {
			s.cluster.Failf("SCAN at %s lists %s, which was flushed or never set", read.Node.Name, key)
		}
	}
	if len(certain) > 0 {
		s.cluster.Failf("SCAN at %s misses %v", read.Node.Name, certain)
	}
	s.Checked["scan"]++
}

// keysDuring returns the keys that a read which has just ended must see, and those that it may.
func (s *census) keysDuring(read *timedCall) (certain, possible map[string]bool) {
	certain, possible = map[string]bool{}, map[string]bool{}
	for _, set := range s.sets {
		flushed := func(flush *timedCall) bool { return set.servedBefore(flush) && flush.servedBefore(read) }
		mayBeFlushed := func(flush *timedCall) bool { return !flush.Refused() && !flush.servedBefore(set) }
		if key := set.Args[1]; !set.Refused() && !slices.ContainsFunc(s.flushes, flushed) {
			possible[key] = true
			if set.servedBefore(read) && !slices.ContainsFunc(s.flushes, mayBeFlushed) {
				certain[key] = true
			}
		}
	}
	return certain, possible
}
