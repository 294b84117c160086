package kv

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	defaultScanCount = 10
	maxScanCount     = 1000
	maxPattern       = 256
)

// A SCAN cursor is the first keyspace.Position yet to be visited. It names no group,
// so it stays good if slots move.
var scanEnd = keyspace.SlotStart(cluster.Slots)

// PrepareScan is Prepare for a SCAN command, given the owner of each slot. The request
// goes by its slot, like any other. The group's reply is the client's as it
// is: its cursor leads on to the next group's slots, and is 0 after the last.
func PrepareScan(args [][]byte, groupOf func(slot int) cluster.GroupID) (req Request, errReply []byte) {
	req, err := prepareScan(args, groupOf)
	return req, errorReply(err)
}

// prepareScan takes a nil groupOf to mean that there is one group.
func prepareScan(args [][]byte, groupOf func(slot int) cluster.GroupID) (Request, error) {
	if len(args) < 2 {
		return Request{}, errArity(args[0])
	}
	cursor, err := parseCursor(args[1])
	if err != nil || cursor >= uint64(scanEnd) {
		return Request{}, errCursor
	}
	// A machine that has never been in a move does not know which slots are its own, so it is told where to stop.
	part := ScanRange{to: scanEnd}
	if groupOf != nil {
		part = rangeFrom(keyspace.Position(cursor), groupOf)
	}
	stop := strconv.AppendUint(nil, uint64(part.to), 10)
	req, err := specsByName["scan"].request(slices.Concat(args[:2], [][]byte{stop}, args[2:]))
	req.Slot = uint16(keyspace.Position(cursor).Slot())
	return req, err
}

func parseCursor(text []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0, errCursor
	}
	return cursor, nil
}

type scanOptions struct {
	pattern  []byte
	count    int64
	kind     []byte // SCAN only; nil for any
	noValues bool   // HSCAN only
}

func parseScanOptions(args [][]byte, ofHash bool) (scanOptions, error) {
	o := scanOptions{pattern: []byte("*"), count: defaultScanCount}
	for len(args) > 0 {
		if ofHash && is(args[0], "novalues") {
			o.noValues, args = true, args[1:]
			continue
		}
		if len(args) < 2 {
			return o, errSyntax
		}
		switch word, argument := args[0], args[1]; {
		case is(word, "match"):
			if o.pattern = argument; len(argument) > maxPattern {
				return o, errPatternSize
			}
		case is(word, "count"):
			var ok bool
			if o.count, ok = parseInteger(argument); !ok {
				return o, errNotInteger
			} else if o.count < 1 {
				return o, errSyntax
			}
			o.count = min(o.count, maxScanCount)
		case is(word, "type") && !ofHash:
			o.kind = argument
		default:
			return o, errSyntax
		}
		args = args[2:]
	}
	return o, nil
}

// scan takes the cursor, the position to stop at, and the options.
func scan(x *execution, args [][]byte) error {
	if len(args) < 3 {
		return errMalformed
	}
	from, errFrom := parseCursor(args[1])
	to, errTo := parseCursor(args[2])
	if errFrom != nil || errTo != nil || from >= to || to > uint64(scanEnd) {
		return errMalformed
	}
	to = uint64(x.machine.ownership.servedUpTo(keyspace.Position(from), keyspace.Position(to)))
	o, err := parseScanOptions(args[3:], false)
	if err != nil {
		return err
	}
	var keys [][]byte
	next := x.Page(keyspace.Position(from), keyspace.Position(to), o.count, x.machine.loans.mortal, func(r keyspace.Record) {
		if (o.kind == nil || is(o.kind, r.Kind.String())) && matches(x.Meter, o.pattern, r.Key) {
			keys = append(keys, bytes.Clone(r.Key))
		}
	})
	return x.page(uint64(next%scanEnd), keys)
}

func (x *execution) page(cursor uint64, items [][]byte) error {
	x.reply = resp.AppendArray(x.reply, 2)
	x.bulk(strconv.AppendUint(nil, cursor, 10))
	return x.array(items)
}

// hashScan returns a small hash whole, as Redis does. The cursor of a large one is the
// hash of the first field's name yet to be visited.
func hashScan(x *execution, args [][]byte) error {
	cursor, err := parseCursor(args[2])
	if err != nil {
		return err
	}
	h, err := x.loadHash(args[1])
	if err != nil {
		return err
	}
	o, err := parseScanOptions(args[3:], true)
	if err != nil && h.length() > 0 { // Redis answers for an absent key before it reads the options
		return err
	}
	var items [][]byte
	next := h.page(uint32(min(cursor, math.MaxUint32)), o.count, func(name, value []byte) {
		if x.matchesName(o.pattern, name) && x.Meter.Charge((len(name)+len(value))*work.PriceByteWritten) {
			if items = append(items, bytes.Clone(name)); !o.noValues {
				items = append(items, bytes.Clone(value))
			}
		}
	})
	return x.page(uint64(next), items)
}
