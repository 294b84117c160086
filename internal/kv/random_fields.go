package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

func init() { registerPaged(level.Fourth, []Spec{reads("hrandfield", -2, randomFields)}) }

type field struct{ name, value []byte }

func randomFields(x *execution, args [][]byte) (err error) {
	count, withValues := int64(1), false
	if len(args) > 2 {
		if count, withValues, err = parseDraw(args[2:], "withvalues"); err != nil {
			return err
		}
	}
	h, err := x.loadHash(args[1])
	if err != nil {
		return err
	}
	drawn, err := x.drawFields(h, count)
	switch {
	case err != nil:
		return err
	case withValues:
		x.reply = resp.AppendPairs(x.reply, len(drawn))
	case len(args) > 2:
		x.arrayOf(int64(len(drawn)))
	case len(drawn) == 0:
		return x.null()
	}
	for _, f := range drawn {
		if withValues {
			x.reply = resp.AppendPair(x.reply)
		}
		if x.bulk(f.name); withValues {
			x.bulk(f.value)
		}
	}
	return nil
}

func (x *execution) keepField(name, value []byte) field {
	x.Meter.Charge(work.PriceNameIndexed + (len(name)+len(value))*work.PriceByteRead)
	return field{bytes.Clone(name), bytes.Clone(value)}
}

// drawFields takes a count as drawRanks does. It reads the whole hash if that costs no more than to probe it.
func (x *execution) drawFields(h hash, count int64) (drawn []field, err error) {
	if large, ok := h.(*largeHash); ok && max(count, -count) < h.length()/probeFields {
		return x.probe(large, count), nil
	}
	if expiring, ok := h.(*expiringHash); ok && expiring.remainder > 0 {
		return x.drawWithRemainder(expiring, count)
	}
	// A draw of every field lists them in order, and the rows of a split hash are in another.
	if expiring, ok := h.(*expiringHash); ok && expiring.expired() == 0 && (!expiring.split || count < h.length()) {
		fields := expiring.fields()
		for _, rank := range x.drawRanks(count, fields.Len()) {
			drawn = append(drawn, decodeField(expiring.tree.At(fields.From+rank)).field)
		}
		return drawn, nil
	}
	if expiring, ok := h.(*expiringHash); ok && x.machine.level >= level.Fifth && max(count, -count) < h.length()/probeFields {
		return x.drawLive(expiring, count), nil
	}
	var all []field
	if err := h.each(func(name, value []byte) { all = append(all, x.keepField(name, value)) }); err != nil {
		return nil, err
	}
	for _, rank := range x.drawRanks(count, int64(len(all))) {
		drawn = append(drawn, all[rank])
	}
	return drawn, nil
}

// drawWithRemainder draws for each field whether it comes from the remainder or from the tree, and then draws from each.
func (x *execution) drawWithRemainder(h *expiringHash, count int64) (drawn []field, err error) {
	inTree := *h
	inTree.remainder = 0
	partOf := func(rank int64) int64 { return min(rank/h.remainder, 1) }
	ranks, counts, parts := x.drawRanks(count, h.length()), [2]int64{}, [2][]field{}
	for _, rank := range ranks {
		counts[partOf(rank)] += int64(cmp.Compare(count, 0))
	}
	for i, part := range [...]hash{h.fieldsOfRemainder(), &inTree} {
		if counts[i] == 0 {
			continue
		}
		if parts[i], err = x.drawFields(part, counts[i]); err != nil {
			return nil, err
		}
	}
	for _, rank := range ranks {
		if part := &parts[partOf(rank)]; len(*part) > 0 { // an old salvage may have left too high a count
			drawn, *part = append(drawn, (*part)[0]), (*part)[1:]
		}
	}
	return drawn, nil
}

// drawLive must be asked for few of the fields that have not expired. If those have no ranks
// of their own, it draws again whenever it meets one that has.
func (x *execution) drawLive(h *expiringHash, count int64) (drawn []field) {
	if rows := h.rowSpans(); rows.listsAllLive() {
		for _, rank := range x.drawRanks(count, rows.live.Len()+rows.lasting.Len()) {
			drawn = append(drawn, h.liveAt(rows, rank))
		}
		return drawn
	}
	d, fields, seen := x.newDice(), h.fields(), map[int64]bool{}
	for int64(len(drawn)) < max(count, -count) {
		rank := fields.From + d.below(fields.Len())
		x.charge(work.PriceNameIndexed)
		if f := decodeField(h.tree.At(rank)); !h.hasPassed(f.deadline) && (count < 0 || !seen[rank]) {
			drawn, seen[rank] = append(drawn, f.field), true
		}
	}
	return drawn
}

// A large hash has no ranks. The first field after a random place would be likelier the wider the
// gap before it, so a probe takes any of the first few, which evens that out.
const probeFields = 16

func (x *execution) probe(h *largeHash, count int64) (drawn []field) {
	d, seen := x.newDice(), map[string]bool{}
	for int64(len(drawn)) < max(count, -count) {
		var f field
		pass := d.below(probeFields)
		for _, from := range [...]int64{d.below(math.MaxUint32), 0} { // the second wraps around
			if pass >= 0 {
				h.members.Scan(binary.BigEndian.AppendUint32(nil, uint32(from)), func(member, stored []byte) bool {
					if pass--; pass < 0 {
						f = x.keepField(h.field(member, stored))
					}
					return pass >= 0
				})
			}
		}
		if x.charge(0); pass < 0 && (count < 0 || !seen[string(f.name)]) {
			drawn, seen[string(f.name)] = append(drawn, f), true
		}
	}
	return drawn
}
