package session

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// FLUSHDB, KEYS and RANDOMKEY are made of FLUSHALL and SCAN, so no group needs to know of them.

const (
	// A walk asks for pagesAtOnce pages in each round, and for maxExtraPages beyond the first of each range.
	pagesAtOnce, maxExtraPages = 32, 100
	maxKeysBytes               = 1 << 20
)

var replyTooManyKeys = errorf("ERR there are too many keys to search or list at once; use SCAN")

func runFlushDB(s *Session, args [][]byte) []byte {
	args = append([][]byte{[]byte("flushall")}, args[1:]...)
	s.dispatchData(kv.Lookup(args[0]), args)
	return nil
}

func fullPages() []string { return []string{"count", "1000"} }

func runKeys(s *Session, args [][]byte) []byte {
	var found []byte
	count := 0
	s.submitWalk(args[0], &walk{
		ranges:  kv.ScanRanges(0, s.host.Cluster().Slots.GroupOf),
		options: append(fullPages(), "match", string(args[1][:min(len(args[1]), kv.MaxPattern+1)])), // SCAN refuses one that long
		visit: func(keys [][]byte) []byte {
			if found, count = append(found, slices.Concat(keys...)...), count+len(keys); len(found) > maxKeysBytes {
				return replyTooManyKeys
			}
			return nil
		},
		atEnd: func() []byte { return append(resp.AppendArray(nil, count), found...) },
	})
	return nil
}

// runRandomKey draws one of the first keys that it finds after a random place.
func runRandomKey(s *Session, args [][]byte) []byte {
	draw := func() uint64 { return xxhash.Sum64(strconv.AppendInt(nil, int64(s.now)+int64(s.unanswered), 10)) }
	var options []string
	if s.grant.Rules != nil { // its own keys may be few among many
		options = fullPages()
	}
	s.submitWalk(args[0], &walk{
		ranges:  kv.ScanRanges(draw(), s.host.Cluster().Slots.GroupOf),
		options: options,
		visit: func(keys [][]byte) []byte {
			if len(keys) == 0 {
				return nil
			}
			return slices.Clone(keys[draw()%uint64(len(keys))])
		},
		atEnd: func() []byte { return resp.AppendNull(nil) },
	})
	return nil
}

// walk is a task that scans the whole cluster.
type walk struct {
	ranges  []kv.ScanRange // those that are left
	options []string       // of SCAN
	// visit is given each page's keys as bulk strings. It ends the walk if it returns a reply.
	visit func(keys [][]byte) []byte
	atEnd func() []byte

	rules      *kv.Rules
	extraPages int
}

func (s *Session) submitWalk(name []byte, w *walk) {
	if w.rules = s.grant.Rules; s.permits(name, s.grant.RightToList()) {
		s.submit(&request{task: func(r *request) { s.walkOn(r, w) }})
	}
}

// walkOn makes one round.
func (s *Session) walkOn(r *request, w *walk) {
	round := w.ranges[:min(len(w.ranges), pagesAtOnce)]
	w.ranges = w.ranges[len(round):]
	pages, pending := make([][]byte, len(round)), len(round)
	for i, part := range round {
		s.ask(r, nil, part.Request(w.options), func(page []byte) {
			if pages[i], pending = page, pending-1; pending > 0 {
				return
			}
			if reply := w.take(round, pages); reply != nil {
				s.finishTask(r, reply)
			} else if s.now-r.arrived > StartWithin {
				s.finishTask(r, errorf("TRYAGAIN the groups could not all be searched in time; use SCAN"))
			} else {
				s.walkOn(r, w)
			}
		})
	}
}

// take is given a round's replies. It returns the walk's, or nil if that needs another round.
func (w *walk) take(round []kv.ScanRange, pages [][]byte) []byte {
	for i, page := range pages {
		if resp.ErrorWord(page) != nil {
			return page
		}
		keys, rest, more := round[i].After(page)
		if w.rules != nil {
			keys = shown(keys, w.rules.ShowsKey)
		}
		if reply := w.visit(keys); reply != nil {
			return reply
		} else if more {
			w.ranges, w.extraPages = append(w.ranges, rest), w.extraPages+1
		}
	}
	switch {
	case len(w.ranges) == 0:
		return w.atEnd()
	case w.extraPages > maxExtraPages:
		return replyTooManyKeys
	}
	return nil
}
