package kv

import (
	"strings"
	"testing"
)

func TestGivesTTL(t *testing.T) {
	for command, want := range map[string]bool{
		"SET a 1 EX 5": true, "set a 1 nx Px 5": true, "SETEX a 5 1": true, "PSETEX a 5 1": true,
		"GETEX a EX 5": true, "GETEX a PX 5": true, "EXPIRE a 5": true, "PEXPIRE a 5 GT": true,
		"SET a 1": false, "SET a 1 PXAT 5": false, "EXPIREAT a 5": false, "GETEX a PERSIST": false, "INCR a": false,
	} {
		words := strings.Fields(command)
		alone, once := mustPrepare(t, words...), mustPrepare(t, append([]string{"ONCE", clientID(testStart, 1)}, words...)...)
		var transaction Transaction
		transaction.Queue(toArgs("DEL", "a"))
		transaction.Queue(toArgs(words...))
		exec, _ := transaction.Exec()
		batch := Batch([]Request{mustPrepare(t, "DEL", "a"), alone})
		for form, request := range map[string]Request{"alone": alone, "under an ID": once, "in a transaction": exec, "in a batch": batch} {
			if request.GivesTTL() != want {
				t.Errorf("%s, %s: GivesTTL is %v", command, form, !want)
			}
		}
	}
}
