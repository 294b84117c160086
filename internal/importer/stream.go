package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

type stream struct {
	entries            []streamEntry
	lastID, maxDeleted string
	added              int64
	groups             []*consumerGroup
}

type streamEntry struct {
	id     string
	fields []string // names and texts in turn
}

type consumerGroup struct {
	name, lastID string
	read         int64 // or -1 if it is unknown
	consumers    []string
	pending      []delivery
}

type delivery struct {
	id, consumer string
	time, count  int64
}

const zeroID = "0-0"

// compareIDs orders stream IDs, whose two numbers have no leading zeros.
func compareIDs(a, b string) int {
	aTime, _, _ := strings.Cut(a, "-")
	bTime, _, _ := strings.Cut(b, "-")
	return cmp.Or(len(aTime)-len(bTime), cmp.Compare(aTime, bTime), len(a)-len(b), cmp.Compare(a, b))
}

// digest leaves out the times of deliveries, which a server gives only as ages.
func (s *stream) digest() uint64 {
	sum := hashOf(uint64(s.added), s.lastID, s.maxDeleted)
	for _, e := range s.entries {
		sum = hashOf(hashOf(sum, e.id), e.fields...)
	}
	for _, g := range s.groups {
		sum += hashOf(uint64(g.read), "group", g.name, g.lastID)
		for _, consumer := range g.consumers {
			sum += hashOf(0, "consumer", g.name, consumer)
		}
		for _, d := range g.pending {
			sum += hashOf(uint64(d.count), "delivery", g.name, d.id, d.consumer)
		}
	}
	return sum
}

// properties reads a reply of names and values in turn.
func properties(reply any) map[string]any {
	found := map[string]any{}
	for pair := range slices.Chunk(array(reply), 2) {
		found[text(pair[0])] = at(pair, 1)
	}
	return found
}

func (r keyReader) readStream() {
	s := &r.value.stream
	r.ask(command{"XINFO", "STREAM", r.key}, func(reply any) {
		info := properties(reply)
		s.lastID, s.maxDeleted = text(info["last-generated-id"]), text(info["max-deleted-entry-id"])
		s.added = number(info["entries-added"])
	})
	r.askRange(command{"XRANGE", r.key}, "-", command{"+", "COUNT"}, func(row []any) {
		s.entries = append(s.entries, streamEntry{text(at(row, 0)), texts(at(row, 1))})
	})
	r.ask(command{"XINFO", "GROUPS", r.key}, func(reply any) {
		for _, row := range array(reply) {
			s.groups = append(s.groups, r.readGroup(properties(row)))
		}
	})
}

func (r keyReader) readGroup(info map[string]any) *consumerGroup {
	g := &consumerGroup{name: text(info["name"]), lastID: text(info["last-delivered-id"]), read: -1}
	if read, known := info["entries-read"].(int64); known {
		g.read = read
	}
	r.ask(command{"XINFO", "CONSUMERS", r.key, g.name}, func(reply any) {
		for _, row := range array(reply) {
			g.consumers = append(g.consumers, text(properties(row)["name"]))
		}
	})
	r.askRange(command{"XPENDING", r.key, g.name}, "-", command{"+"}, func(row []any) {
		delivered := time.Now().UnixMilli() - number(at(row, 2))
		g.pending = append(g.pending, delivery{text(at(row, 0)), text(at(row, 1)), delivered, number(at(row, 3))})
	})
	return g
}

// askRange pages through rows that each begin with a stream ID.
func (r keyReader) askRange(before command, from string, after command, take func(row []any)) {
	const greatestID = "18446744073709551615-18446744073709551615"
	page := func(size int) command { return slices.Concat(before, command{from}, after, command{size}) }
	r.askPage(pageSize, page, func(rows []any, full bool) {
		for _, row := range rows {
			take(array(row))
			from = text(at(array(row), 0))
		}
		if full && from != greatestID {
			r.askRange(before, "("+from, after, take)
		}
	})
}

// build gives the commands that make the stream at an absent key.
func (s *stream) build(key string) []command {
	// Only a group can make a stream that never had an entry.
	commands := []command{{"XGROUP", "CREATE", key, "import", "0", "MKSTREAM"}, {"XGROUP", "DESTROY", key, "import"}}

	// An entry may be gone and still pending. XCLAIM needs it to exist, so a placeholder stands in for it.
	fields := map[string][]string{}
	for _, g := range s.groups {
		for _, d := range g.pending {
			fields[d.id] = nil
		}
	}
	for _, e := range s.entries {
		fields[e.id] = e.fields
	}
	var removals []command
	lastID := s.lastID // entries that were added during the read lie beyond it
	for _, id := range slices.SortedFunc(maps.Keys(fields), compareIDs) {
		add := command{"XADD", key, id}
		for _, field := range fields[id] {
			add = append(add, field)
		}
		if fields[id] == nil {
			add = append(add, "", "")
			if len(s.entries) > 0 && compareIDs(id, s.entries[0].id) > 0 {
				removals = append(removals, command{"XDEL", key, id})
			}
		}
		commands, lastID = append(commands, add), slices.MaxFunc([]string{lastID, id}, compareIDs)
	}
	for _, g := range s.groups {
		commands = append(commands, command{"XGROUP", "CREATE", key, g.name, g.lastID, "ENTRIESREAD", g.read})
		for _, consumer := range g.consumers {
			commands = append(commands, command{"XGROUP", "CREATECONSUMER", key, g.name, consumer})
		}
		for _, d := range g.pending {
			commands = append(commands, command{"XCLAIM", key, g.name, d.consumer, 0, d.id, "TIME", d.time, "RETRYCOUNT", d.count, "FORCE", "JUSTID"})
		}
	}
	// Placeholders at the front are trimmed, since XDEL would leave a greatest deleted ID that XSETID cannot clear.
	return append(append(commands, removals...),
		command{"XTRIM", key, "MAXLEN", len(s.entries)},
		command{"XSETID", key, lastID, "ENTRIESADDED", max(s.added, int64(len(s.entries))), "MAXDELETEDID", s.maxDeleted})
}
