package kv

import (
	"bytes"
	"iter"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// Workers that take a new name at each start leave a consumer behind every time. To delete those, one must be able to list them.

// consumerInfo describes one of a group's consumers.
type consumerInfo struct {
	name          []byte
	seen, pending int64
}

func (g *consumerGroup) lookUpConsumer(name []byte) consumerInfo {
	number, seen := g.consumer(name)
	return consumerInfo{name: name, seen: seen, pending: g.countRows(tagOwned, number)}
}

// consumers yields them all, in order of name. To walk their rows costs a tenth of the searches
// that each takes before the sixth level, whose work a log must still repeat.
func (g *consumerGroup) consumers(at level.Level) iter.Seq[consumerInfo] {
	return func(yield func(consumerInfo) bool) {
		s, prefix := g.stream, g.key(tagConsumer)
		if at < level.Sixth {
			for _, name := range s.namesUnder(prefix) {
				if !yield(g.lookUpConsumer(name)) {
					return
				}
			}
			return
		}
		pending := g.countByOwner()
		for row := range s.Entries(s.rowsUnder(prefix), ascending) {
			s.Charge(work.PriceNameIndexed)
			name, value := cutName(row[len(prefix):])
			number := cutNumber(&value)
			if !yield(consumerInfo{name: name, seen: int64(cutNumber(&value)), pending: pending[number]}) {
				return
			}
		}
	}
}

// countByOwner counts the pending entries of each consumer that has any, by its number.
func (g *consumerGroup) countByOwner() map[uint64]int64 {
	const longestWalk = 16 // a search for the end of a consumer's rows costs about as much
	s, prefix, counts := g.stream, g.key(tagOwned), map[uint64]int64{}
	for rows := s.rowsUnder(prefix); rows.Len() > 0; {
		var owner uint64
		for row := range s.Entries(rows, ascending) {
			s.Charge(work.PriceFieldIndexed)
			row = bytes.TrimPrefix(row, prefix)
			owner, rows.From = cutNumber(&row), rows.From+1
			if counts[owner]++; counts[owner] == longestWalk {
				break
			}
		}
		owned := s.rowsUnder(g.key(tagOwned, owner))
		counts[owner], rows.From = owned.Len(), owned.To
	}
	return counts
}

func (x *execution) describeConsumer(c consumerInfo) {
	x.reply = resp.AppendMap(x.reply, 3)
	x.label("name").bulk(c.name)
	x.label("pending").integer(c.pending)
	x.label("idle").integer(max(0, x.Now-c.seen))
}

// pageConsumers is XCONSUMERS, for a group whose consumers do not fit in one reply of XINFO.
func pageConsumers(x *execution, args [][]byte) error {
	offset, err := parseAtLeast(0, args[3], replyError("ERR the offset must be a whole number that is not negative"))
	if err != nil {
		return err
	}
	count, err := parseAtLeast(0, args[4], replyError("ERR the count must be a whole number that is not negative"))
	if err != nil {
		return err
	}
	g, err := openGroup(x, args[1], args[2], "")
	if err != nil {
		return err
	}
	prefix := g.key(tagConsumer)
	rows := g.stream.rowsUnder(prefix)
	rows = endOf(tree.Span{From: rows.From + min(offset, rows.Len()), To: rows.To}, count, ascending)
	x.listPage(rows.Len(), func(i int64) {
		name, _ := cutName(g.stream.At(rows.From + i)[len(prefix):])
		x.describeConsumer(g.lookUpConsumer(name))
	})
	return nil
}
