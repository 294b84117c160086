package kv

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/rdb"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

const (
	errNoDump    replyError = "ERR DUMP takes no stream, and no hash whose fields have had TTLs"
	errLongDump  replyError = "ERR the payload would be longer than RESTORE can take"
	errBusyKey   replyError = "BUSYKEY Target key name already exists."
	priceOfCheck            = 2 * work.PriceByteHashed // a byte of a payload
)

func init() {
	registerPaged(level.Sixth, []Spec{
		reads("dump", 2, dumpKey),
		writes("restore", -4, restoreKey).givingTTL(func(args [][]byte) bool {
			return len(args) > 3 && string(args[2]) != "0" && !slices.ContainsFunc(args[4:], func(option []byte) bool { return is(option, "absttl") })
		}),
	})
}

func dumpKey(x *execution, args [][]byte) (err error) {
	r, w := x.Load(args[1]), rdb.Writer{}
	add := func(element []byte) (room bool) {
		x.charge(work.PriceElement + len(element)*priceOfCheck)
		if w.Len() <= MaxValue {
			w.Add(element)
		}
		return w.Len() <= MaxValue
	}
	switch {
	case !r.Live:
		return x.null()
	case r.Kind == keyspace.KindString:
		w.Begin(rdb.String, 1)
		add(r.Value)
	case r.Kind == keyspace.KindHash:
		h, _ := x.loadHash(r.Key) // only another kind is an error
		w.Begin(rdb.Hash, h.length())
		err = h.each(func(name, value []byte) { _ = add(name) && add(value) })
	case r.Kind == keyspace.KindList:
		l := tree.Open(x.View, r, tree.AsInserted)
		w.Begin(rdb.List, l.Len())
		l.Entries(l.All(), false)(add)
	case r.Kind == keyspace.KindSet:
		s := memberSet{tree.Open(x.View, r, tree.ByBytes)}
		w.Begin(rdb.Set, s.Len())
		s.each()(func(s scored) bool { return add(s.member) })
	case r.Kind == keyspace.KindSortedSet:
		z := sortedSetIn(x, tree.Open(x.View, r, tree.ByBytes))
		w.Begin(rdb.SortedSet, z.Len())
		for s := range z.each() {
			if !add(s.member) {
				break
			}
			w.AddScore(s.score)
		}
	default:
		return errNoDump
	}
	if payload := w.End(); err == nil && len(payload) <= MaxValue {
		return x.bulk(payload)
	} else if err == nil {
		return errLongDump
	}
	return err
}

// parseRestoreOptions ignores IDLETIME and FREQ, since nothing is evicted.
func parseRestoreOptions(options [][]byte) (replace bool, form timeForm, err error) {
	for form = inMilliseconds; len(options) > 0 && err == nil; options = options[1:] {
		switch {
		case is(options[0], "replace"):
			replace = true
		case is(options[0], "absttl"):
			form = atMillisecond
		case len(options) > 1 && (is(options[0], "idletime") || is(options[0], "freq")):
			options = options[1:]
			_, err = parseAtLeast(0, options[0], errNotPositive)
		default:
			err = errSyntax
		}
	}
	return replace, form, err
}

func restoreKey(x *execution, args [][]byte) error {
	key, deadline := args[1], int64(0)
	replace, form, err := parseRestoreOptions(args[4:])
	if err != nil {
		return err
	} else if !replace && x.Load(key).Live {
		return errBusyKey
	}
	ttl, err := parseAtLeast(0, args[2], replyError("ERR Invalid TTL value, must be >= 0"))
	if ttl > 0 {
		deadline, err = form.deadline(args[0], args[2], x)
	}
	if err != nil {
		return err
	}
	x.charge(len(args[3]) * priceOfCheck)
	value, err := rdb.Read(args[3], rdb.Limits{Element: MaxValue, Elements: MaxArguments, Bytes: MaxRequest}, func(bytes int) {
		x.charge(work.PriceArgument + bytes*work.PriceByteWritten)
	})
	if err != nil {
		return replyError("ERR " + err.Error())
	}
	if x.Remove(x.Load(key)); ttl > 0 && form.deletes(deadline, x) {
		return x.status("OK")
	}
	replied := len(x.reply)
	if err := x.storeRestored(key, value); err != nil {
		return err
	}
	if x.reply = x.reply[:replied]; ttl > 0 {
		x.SetDeadline(x.Load(key), deadline)
	}
	// All these changes are one event, after that of an expiry which they have found. A borrowed key has none, since its lender tells of it.
	isOwn := func(c keyspace.Change) bool { return c.Kind != keyspace.None }
	if slices.ContainsFunc(x.Changes, isOwn) || x.Notes && x.machine.level < level.Seventh {
		x.Changes = slices.DeleteFunc(x.Changes, isOwn)
		x.Changes = append(x.Changes, keyspace.Change{Key: key, Kind: keyspace.KindString})
	}
	return x.status("OK")
}

// storeRestored uses the commands that add to a key, and leaves their reply behind.
func (x *execution) storeRestored(key []byte, value rdb.Value) error {
	args := slices.Concat([][]byte{nil, key}, value.Elements)
	switch value.Kind {
	case rdb.String:
		x.Put(x.Load(key), keyspace.KindString, value.Elements[0], 0)
		return nil
	case rdb.Hash:
		return hashSet(x, args)
	case rdb.List:
		return opening(openList, listPush(atTail, false))(x, args)
	case rdb.Set:
		return opening(openSet, changeMembers(memberSet.add))(x, args)
	}
	members, seen := []scored(nil), map[string]bool{}
	for pair := range slices.Chunk(value.Elements, 2) {
		x.charge(work.PriceEntryGathered + len(pair[0])*work.PriceByteHashed)
		score, err := readRestoredScore(x, pair[1], value.BinaryScores)
		if err != nil || math.IsNaN(score) || seen[string(pair[0])] {
			return replyError("ERR " + rdb.ErrFormat.Error())
		}
		seen[string(pair[0])], members = true, append(members, scored{pair[0], score})
	}
	return x.storeSorted(key, members)
}

func readRestoredScore(x *execution, score []byte, isBinary bool) (float64, error) {
	if isBinary {
		return math.Float64frombits(binary.LittleEndian.Uint64(score)), nil
	}
	return x.parseScore(score, errSyntax)
}
