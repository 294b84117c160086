package kv

import (
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// H1102. The home's slot has come from a group whose TTL clock was a minute behind.
func TestAFieldsTTLOutsideTheHomeNeverDeletesItsHash(t *testing.T) {
	for _, command := range []string{"HEXPIRE {b} 8 FIELDS 1 f", "HSETEX {b} EX 8 FIELDS 1 f w", "HGETEX {b} PX 8 FIELDS 1 f"} {
		c, home := newCities(t), cluster.Slot([]byte("a"))
		c.pass(100_000)
		c.a.machine.slotClocks = keyspace.SlotClocks{{First: home, Last: home, Lead: -60_000}}
		c.want("1", "HSET", "{b}", "f", "v")
		c.want("-"+string(errUnfitCopy), strings.Fields("INCR {a} ; "+command)...)
		c.want(`"v"`, "HGET", "{b}", "f")
	}
}

func TestWhichTransactionsAreRefusedBeforeTheyBorrow(t *testing.T) {
	for command, want := range map[string]bool{
		"HEXPIRE {b} 8 FIELDS 1 f": true, "HPEXPIRE {b} 8 NX FIELDS 1 f": true, "HSETEX {b} FNX ex 8 FIELDS 1 f v": true, "HGETEX {b} PX 8 FIELDS 1 f": true,
		"HEXPIRE {a} 8 FIELDS 1 f": false, "HEXPIRE {b} 0 FIELDS 1 f": false, "HSETEX {b} FIELDS 1 ex 8": false, "HGETEX {b} PERSIST FIELDS 1 f": false, "EXPIRE {b} 8": false,
	} {
		req, _ := prepareAnywhere(strings.Fields("INCR {a} ; INCR {c} ; " + command))
		if d := NewDeal(req); (d.Refusal() != nil) != want {
			t.Errorf("%s: want %v", command, want)
		}
	}
}
