package kv

import (
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

func TestAReadChangesNothing(t *testing.T) {
	register(level.First, []Spec{
		reads("tcard", 2, func(x *execution, args [][]byte) error { return x.integer(x.Collection(x.Load(args[1])).Len()) }),
		reads("tfaulty", 2, func(x *execution, args [][]byte) error {
			x.Put(x.Load(args[1]), keyspace.KindString, nil, 0)
			return x.status("OK")
		}),
	})
	t.Cleanup(func() {
		delete(specsByName, "tcard")
		delete(specsByName, "tfaulty")
	})
	g := newGroup(t)
	before := g.machine.Hash()
	g.want("0", "TCARD", "a")
	g.want("-"+errReadChanged.Error(), "TFAULTY", "a")
	if g.machine.Hash() != before {
		t.Error("the state hash has changed")
	}
}
