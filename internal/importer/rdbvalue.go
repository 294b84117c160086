package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/hdt3213/rdb/core"
	"github.com/hdt3213/rdb/model"
)

// readKey reads the rest of a key's record, after its type.
func (f *rdbFile) readKey(kind byte) (string, *value) {
	start, v := f.offset, new(value)
	if kind >= 0x80 { // the parser would skip it, and what is recorded about the next key
		f.err = errors.New("it is not known")
	}
	object := f.decode(string([]byte{kind}))
	if f.err != nil {
		return "", v
	}
	v.kind = object.GetType()
	switch o := object.(type) {
	case *model.StringObject:
		v.items = []item{{text: string(o.Value)}}
	case *model.ListObject:
		for _, element := range o.Values {
			v.items = append(v.items, item{text: string(element)})
		}
	case *model.SetObject:
		for _, member := range o.Members {
			v.items = append(v.items, item{name: string(member)})
		}
	case *model.ZSetObject:
		for _, e := range o.Entries {
			v.items = append(v.items, item{name: e.Member, text: scoreText(e.Score)})
		}
	case *model.HashObject:
		for _, field := range slices.Sorted(maps.Keys(o.Hash)) {
			v.items = append(v.items, item{field, string(o.Hash[field]), o.FieldExpirations[field]})
		}
	case *model.StreamObject:
		again := *f
		again.offset = start
		v.stream = streamOf(o)
		v.stream.entries = again.readEntries(o)
		f.err = again.err
	}
	return object.GetKey(), v
}

func idText(id *model.StreamId) string {
	if id == nil {
		return zeroID
	}
	return fmt.Sprintf("%d-%d", id.Ms, id.Sequence)
}

// streamOf gives all of a stream but its entries.
func streamOf(o *model.StreamObject) stream {
	s := stream{lastID: idText(o.LastId), maxDeleted: idText(o.MaxDeletedId), added: int64(max(o.AddedEntriesCount, o.Length))}
	for _, group := range o.Groups {
		g := &consumerGroup{name: group.Name, lastID: idText(group.LastId), read: int64(group.EntriesRead)}
		if o.Version < 2 {
			g.read = -1
		}
		holders := map[model.StreamId]string{}
		for _, consumer := range group.Consumers {
			g.consumers = append(g.consumers, consumer.Name)
			for _, id := range consumer.Pending {
				holders[*id] = consumer.Name
			}
		}
		for _, p := range group.Pending {
			g.pending = append(g.pending, delivery{idText(p.Id), holders[*p.Id], int64(p.DeliveryTime), int64(p.DeliveryCount)})
		}
		s.groups = append(s.groups, g)
	}
	return s
}

// readEntries reads a stream's record again for its fields. The parser puts those in a map, which loses
// their order and any that share a name.
func (f *rdbFile) readEntries(o *model.StreamObject) (entries []streamEntry) {
	var cells [][]byte
	next := func() (cell string) {
		if len(cells) == 0 {
			f.err = fmt.Errorf("stream %q has an entry with too many fields", o.Key)
			return ""
		}
		cell, cells = string(cells[0]), cells[1:]
		return cell
	}
	nextNumber := func() int {
		n, _ := strconv.Atoi(next()) // the parser has checked it
		return n
	}
	_, _ = f.decode(asString), f.length() // the key, and the number of nodes
	for _, node := range o.Entries {
		f.decode(asString) // the first ID
		listpack, ok := f.decode(asListpack).(*model.SetObject)
		if !ok {
			return nil
		}
		cells = listpack.Members
		for range 3 + len(node.Fields) + 1 { // three counts, the shared names and an end mark
			next()
		}
		for _, message := range node.Msgs {
			entry := streamEntry{id: idText(message.Id)}
			flags, _, _ := nextNumber(), next(), next() // the ID follows the flags
			if flags&core.StreamItemFlagSameFields != 0 {
				for _, name := range node.Fields {
					entry.fields = append(entry.fields, name, next())
				}
			} else {
				for range 2 * nextNumber() {
					entry.fields = append(entry.fields, next())
				}
			}
			next() // the entry's number of cells
			if !message.Deleted {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}
