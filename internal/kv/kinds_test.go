package kv

import (
	"errors"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/kvtest"
)

const kindTrial keyspace.Kind = 50

// addTrialKind adds a data type as README.md says to. It is a set that keeps
// the last member added as its header, and whose command counts its keys as EVAL does.
func addTrialKind(t *testing.T) {
	add := writes("tadd", -4, func(x *execution, args [][]byte) error {
		r, err := x.loadAs(kindTrial, args[2])
		if err != nil {
			return err
		}
		set, member := x.Collection(r), args[len(args)-1]
		added := set.Set(member, nil)
		set.Save(kindTrial, member)
		return x.boolean(added)
	})
	add.Keys = func(args [][]byte) ([][]byte, int, error) {
		if count, _ := parseInteger(args[1]); count >= 1 && count == int64(len(args)-3) {
			return args[2 : 2+count], 1, nil
		}
		return nil, 0, errSyntax
	}
	keyspace.KindNames[kindTrial], specsByName[add.Name] = "trial", &add
	t.Cleanup(func() {
		keyspace.KindNames[kindTrial] = ""
		delete(specsByName, add.Name)
	})
}

// String commands must treat a third kind as they treat a hash, and hash commands as
// they treat a string. The comparison with Redis vouches for those.
func TestAThirdKindIsNeitherAStringNorAHash(t *testing.T) {
	addTrialKind(t)
	w := newWorkload(1, newGroup(t))
	for range 3000 {
		words, trial, known := w.Command(), newGroup(t), newGroup(t)
		for _, key := range kvtest.Keys {
			trial.want("1", "TADD", "1", key, "x")
			if words[0][0] == 'H' {
				known.want("OK", "SET", key, "x")
			} else {
				known.want("1", "HSET", key, "a", "x")
			}
		}
		trial.want(strings.Replace(known.do(words...), "hash", "trial", 1), words...)
		trial.checkInvariants()
	}
}

func TestAThirdKindExpiresAndIsCleanedUp(t *testing.T) {
	addTrialKind(t)
	g := newGroup(t)
	g.want("-"+errCrossSlot.Error(), "TADD", "2", "a", "b", "x")
	g.want("-"+errSyntax.Error(), "TADD", "2", "a", "x")
	g.want("1", "TADD", "1", "a", "x")
	g.want("1", "PEXPIRE", "a", "10")
	g.want("0", "TADD", "1", "a", "x")
	g.want(`["0", ["a"]]`, "SCAN", "0", "TYPE", "trial")
	g.now += 10
	if g.settle(); g.count(keyspace.SpaceRecord)+g.count(keyspace.SpaceMember) != 0 {
		t.Error("something is left")
	}
}

func TestAnUnknownKindStopsTheReplica(t *testing.T) {
	addTrialKind(t)
	g := newGroup(t)
	g.want("1", "TADD", "1", "a", "x")
	keyspace.KindNames[kindTrial] = ""
	req := g.stamped(mustPrepare(t, "DEL", "a"))
	if _, err := g.machine.Apply(&req); !errors.Is(err, keyspace.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}
