package importer

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A stream is what a stream has besides its entries. Those are its value's items, each named by its ID.
// An ID is held as 16 bytes, which sort as IDs do.
type stream struct {
	lastID, maxDeleted string
	added              int64
	groups             map[string]*consumerGroup
	pending            items // deliveries, each named by its ID and its group
}

type consumerGroup struct {
	lastID    string
	read      int64 // or -1 if it is unknown
	consumers map[string]bool
}

type delivery struct {
	id, group, consumer string
	time, count         int64
}

const idSize = 16

var zeroID = streamID(0, 0)

func newStream() *stream {
	return &stream{lastID: zeroID, maxDeleted: zeroID, groups: map[string]*consumerGroup{}}
}

func (s *stream) addGroup(name, lastID string, read int64) *consumerGroup {
	s.groups[name] = &consumerGroup{lastID, read, map[string]bool{}}
	return s.groups[name]
}

// streamID packs two numbers, and halves gives them back.
func streamID(time, sequence uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, idSize), time), sequence))
}

func halves(id string) (uint64, uint64) {
	return binary.BigEndian.Uint64([]byte(id[:8])), binary.BigEndian.Uint64([]byte(id[8:idSize]))
}

func parseID(reply any) string {
	before, after, _ := strings.Cut(text(reply), "-")
	time, _ := strconv.ParseUint(before, 10, 64) // a server gives only valid ones
	sequence, _ := strconv.ParseUint(after, 10, 64)
	return streamID(time, sequence)
}

func idText(id string) string {
	time, sequence := halves(id)
	return strconv.FormatUint(time, 10) + "-" + strconv.FormatUint(sequence, 10)
}

// addEntry takes an entry, whose fields are names and texts in turn.
func (v *value) addEntry(id string, fields []string, dir string) {
	packed := appendTexts(make([]byte, 0, 128), fields...)
	if slices.ContainsFunc(fields, func(field string) bool { return len(field) > maxElement }) {
		v.flaw = tooLong
	} else if len(packed) > maxEntry || len(fields) > maxArguments-5 {
		v.flaw = "it has an entry of over 4 MiB, or of over 32,765 fields"
	}
	v.add(item{name: id, text: string(packed)}, dir)
}

// appendFields puts an entry's names and texts at the end of a command.
func appendFields(c command, packed string) command {
	for packed != "" {
		size, width := binary.Uvarint([]byte(packed[:min(len(packed), binary.MaxVarintLen32)]))
		c, packed = append(c, packed[width:][:size]), packed[width:][size:]
	}
	return c
}

// addDelivery also adds its consumer. That has an empty name for an entry that was released by XNACK,
// since Holdfast has no pending entries without an owner.
func (s *stream) addDelivery(d delivery, dir string) {
	s.groups[d.group].consumers[d.consumer] = true
	s.pending.add(item{name: d.id + d.group, text: streamID(uint64(d.time), uint64(d.count)) + d.consumer})
	s.pending.spillIfFull(dir, true)
}

// mendStream makes a stream what its copy will be, so that the ledger can record that before it is written. One that
// changed while it was read may contradict itself, say by entries beyond its last ID. And a gap that is still
// pending is made by a deletion, which leaves a greatest deleted ID, where Redis kept none before version 7.
func (v *value) mendStream() {
	s := v.stream
	if s == nil {
		return
	}
	s.added = max(s.added, int64(v.items.count))
	for i := range v.items.all {
		s.lastID = max(s.lastID, i.name)
	}
	s.pending.sortByName()
	first, some := v.items.cursor()()
	exists, noneDeleted := v.items.finder(), s.maxDeleted == zeroID
	for i := range s.pending.all {
		if id := i.name[:idSize]; some && id > first.name && !exists(id) {
			if s.lastID = max(s.lastID, id); noneDeleted {
				s.maxDeleted = id
			}
		}
	}
}

func deliveryOf(i item) delivery {
	time, count := halves(i.text)
	return delivery{i.name[:idSize], i.name[idSize:], i.text[idSize:], int64(time), int64(count)}
}

// digest leaves out the times of deliveries, which a server gives only as ages.
func (s *stream) digest() uint64 {
	sum := hashOf(uint64(s.added), s.lastID, s.maxDeleted)
	for name, g := range s.groups {
		sum += hashOf(uint64(g.read), "group", name, g.lastID)
		for consumer := range g.consumers {
			sum += hashOf(0, "consumer", name, consumer)
		}
	}
	for i := range s.pending.all {
		d := deliveryOf(i)
		sum += hashOf(uint64(d.count), "delivery", i.name, d.consumer)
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
	s := newStream()
	r.value.stream = s
	takeCounters := func(_ keyReader, reply any) {
		info := properties(reply)
		s.lastID, s.maxDeleted = parseID(info["last-generated-id"]), parseID(info["max-deleted-entry-id"])
		s.added = number(info["entries-added"])
	}
	r.ask(command{"XINFO", "STREAM", r.key}, takeCounters).excuse = func(r keyReader, _ error) bool {
		r.ask(command{"XINFO", "STREAM", r.key, "FULL", "COUNT", 1}, takeCounters) // it has one entry, where two may be too large
		return true
	}
	r.askRange(command{"XRANGE", r.key}, "-", command{"+", "COUNT"}, r.firstPage(), func(row []any) {
		r.value.addEntry(parseID(at(row, 0)), texts(at(row, 1)), r.spillDir)
	})
	r.ask(command{"XINFO", "GROUPS", r.key}, func(r keyReader, reply any) {
		for _, row := range array(reply) {
			r.readGroup(s, properties(row))
		}
	})
}

func (r keyReader) readGroup(s *stream, info map[string]any) {
	name := text(info["name"])
	g := s.addGroup(name, parseID(info["last-delivered-id"]), -1)
	if read, known := info["entries-read"].(int64); known {
		g.read = read
	}
	r.ask(command{"XINFO", "CONSUMERS", r.key, name}, g.takeConsumers).excuse = func(r keyReader, _ error) bool {
		if r.holdfast { // they may be too many for one reply
			r.pageConsumers(g, name, 0)
		}
		return r.holdfast
	}
	r.askRange(command{"XPENDING", r.key, name}, "-", command{"+"}, pageSize, func(row []any) {
		d := delivery{id: parseID(at(row, 0)), group: name, consumer: text(at(row, 1)), count: number(at(row, 3))}
		if idle := number(at(row, 2)); idle >= 0 { // a released entry has been idle for ever
			d.time = time.Now().UnixMilli() - idle
		}
		s.addDelivery(d, r.spillDir)
	})
}

func (g *consumerGroup) takeConsumers(_ keyReader, reply any) {
	for _, row := range array(reply) {
		g.consumers[text(properties(row)["name"])] = true
	}
}

func (r keyReader) pageConsumers(g *consumerGroup, name string, offset int) {
	r.ask(command{"XCONSUMERS", r.key, name, offset, pageSize}, func(r keyReader, reply any) {
		if g.takeConsumers(r, reply); len(array(reply)) > 0 {
			r.pageConsumers(g, name, offset+len(array(reply)))
		}
	})
}

// askRange pages through rows that each begin with a stream ID.
func (r keyReader) askRange(before command, from string, after command, size int, take func(row []any)) {
	const greatestID = "18446744073709551615-18446744073709551615"
	page := func(size int) command { return slices.Concat(before, command{from}, after, command{size}) }
	r.askPage(size, page, func(rows []any, next int) {
		for _, row := range rows {
			take(array(row))
			from = text(at(array(row), 0))
		}
		if next > 0 && from != greatestID {
			r.askRange(before, "("+from, after, next, take)
		}
	})
}
