package kv

import (
	"bytes"
	"testing"
)

func TestGrowth(t *testing.T) {
	words := func(command string) [][]byte { return bytes.Fields([]byte(command)) }
	prepared := func(args [][]byte) Request {
		request, errReply := Prepare(args)
		if errReply != nil {
			t.Fatalf("%q: %s", args, errReply)
		}
		return request
	}
	for command, want := range map[string]Growth{
		"GET a": Removes, "DEL a": Removes, "UNLINK a": Removes, "FLUSHALL": Removes,
		"ONCE 01920f3a-0000-7000-8000-000000000000 DEL a": Removes,

		"HDEL a f": Rewrites, "GETDEL a": Rewrites, "PEXPIRE a 1": Rewrites,
		"SET a 1": Adds, "HSET a f 1": Adds, "INCR a": Adds, "MCAS a 1 2": Adds,
	} {
		request := prepared(words(command))
		batch := Batch([]Request{request, prepared(words("DEL a"))})
		if request.Growth() != want || batch.Growth() != want {
			t.Errorf("%s has growth %v alone, and %v in a batch; want %v", command, request.Growth(), batch.Growth(), want)
		}
	}
	if request := prepared(append(words("MCAS a 1"), nil)); request.Growth() != Removes {
		t.Error("an MCAS that only deletes has growth", request.Growth())
	}
}

func TestATransactionThatReadsStoresItsReply(t *testing.T) {
	for commands, want := range map[string]Growth{"DEL a;DEL a": Removes, "GET a;DEL a": Rewrites, "GET a;SET a 1": Adds} {
		var transaction Transaction
		for command := range bytes.SplitSeq([]byte(commands), []byte(";")) {
			transaction.Queue(bytes.Fields(command))
		}
		if request, _ := transaction.Exec(); request.Growth() != want {
			t.Errorf("%s has growth %v; want %v", commands, request.Growth(), want)
		}
	}
}
