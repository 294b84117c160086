package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func TestAScopeSurvivesEncodingAndMerging(t *testing.T) {
	named, slot := mustPrepare(t, "INCR", "a"), mustPrepare(t, "INCR", "a")
	slot.Scope, slot.Keys = WholeSlot, nil
	var transaction Transaction
	for _, command := range [][]string{{"INCR", "a"}, {"EVAL", "return 1", "1", "a"}, {"INCR", "a"}} {
		transaction.Queue(toArgs(command...))
	}
	exec, _ := transaction.Exec()
	for name, c := range map[string]struct {
		req  Request
		want Scope
	}{
		"keys": {named, NamedKeys}, "a slot": {slot, WholeSlot}, "a group": {mustPrepare(t, "DBSIZE"), WholeGroup},
		"a batch of keys":           {Batch([]Request{named, named}), NamedKeys},
		"a batch of many keys":      {Batch(slices.Repeat([]Request{named}, 200)), NamedKeys},
		"a batch with a slot":       {Batch([]Request{named, slot, named}), WholeSlot},
		"a transaction with a slot": {exec, WholeSlot},
	} {
		got, err := DecodeRequest(c.req.Append(nil))
		if err != nil || got.Scope != c.want || (len(got.Keys) > 0) != (c.want == NamedKeys) || !bytes.Equal(got.Body, c.req.Body) {
			t.Errorf("%s: scope %d with %d keys, and the error %v", name, got.Scope, len(got.Keys), err)
		}
		if size := len(c.req.Append(nil)); c.req.Size() != size {
			t.Errorf("%s: it takes %d bytes, and Size says %d", name, size, c.req.Size())
		}
	}
	if count, size := binary.Uvarint([]byte(wholeSlotCount)); count != 0 || size != len(wholeSlotCount) {
		t.Error("a program of the third level would not read a whole slot as the whole group")
	}
}

func TestAnUnrecordedReplyLeavesTheClientsIDUnused(t *testing.T) {
	ready := false
	try := writes("try", 2, func(x *execution, args [][]byte) error {
		if err := increment(+1)(x, args); err != nil || ready {
			return err
		}
		return unrecorded("_\r\n")
	})
	specsByName[try.Name] = &try
	defer delete(specsByName, try.Name)

	g := newGroup(t)
	once, plain := mustPrepare(t, "ONCE", clientID(testStart, 1), "TRY", "n"), mustPrepare(t, "TRY", "n")
	g.stamp(&plain)
	if result := g.apply(once); !result.Refused || string(result.Reply) != "_\r\n" {
		t.Fatalf("the first try: %+v", result)
	}
	g.submit(Batch([]Request{once, once}))
	g.apply(plain)
	g.want("nil", "GET", "n")
	ready = true
	if result := g.apply(plain); result.Refused || string(result.Reply) != "_\r\n" {
		t.Errorf("a second copy under an internal ID: %+v", result)
	}
	for range 2 {
		if result := g.apply(once); result.Refused || string(result.Reply) != ":1\r\n" {
			t.Errorf("a later try: %+v", result)
		}
	}
}

func TestTheWrongGroupNeitherAppliesNorRecords(t *testing.T) {
	h, id := newHandover(t), clientID(testStart, 1)
	if h.begin(); !h.target.refuses("GET", "{t}n") || !h.target.refuses("ONCE", id, "INCR", "{t}n") {
		t.Fatal("a request for another group's slot was run")
	}
	h.target.want("0", "DBSIZE")
	h.finish()
	h.target.want("1", "ONCE", id, "INCR", "{t}n")
}
