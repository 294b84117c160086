package storage

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// commandsOn returns a function that runs a command on a group's data.
func commandsOn(g *Group) func(command string) string {
	m, ticket := must(kv.Open(g, cluster.DefaultIDRetention)), uint64(0)
	return func(command string) string {
		request, _ := kv.Prepare(bytes.Fields([]byte(command)))
		ticket++
		request.ID = kv.InternalID(m.Clock(), 1, ticket)
		defer m.Save()
		return string(must(m.Apply(&request)).Reply)
	}
}

// spoiltBackup lacks a key, a field of one hash and all of another, and counts them as an earlier release's salvage did.
func spoiltBackup(t *testing.T) []byte {
	o := newOptions(t)
	check(t, Init(o, twoGroups))
	s, _ := open(t, o)
	g := s.Group(0)
	do := commandsOn(g)
	do("MSET {a}kept 1 {a}gone lost")
	for i := range 300 {
		do(fmt.Sprint("HSET hash field", i, " kept"))
		do(fmt.Sprint("HSET emptied field", i, " lost"))
	}
	do("HSET hash last lost")
	for key, value := range must(contents(g)) {
		if string(keyspace.Inspect([]byte(key), []byte(value)).Value) == "lost" {
			g.Delete([]byte(key))
		}
	}
	check(t, g.WriteBatch(at(1, 1), twoGroups[0]))
	var backup bytes.Buffer
	must(must(g.Snapshot()).WriteTo(&backup))
	return backup.Bytes()
}

func TestARestoreMendsTheCountsOfAnEarlierSalvage(t *testing.T) {
	backup, founding := spoiltBackup(t), cluster.FoundingFrom([32]byte{1})
	groups := map[cluster.GroupID]cluster.Members{0: twoGroups[0]}
	whole := Piece{Slots: new(cluster.SlotSet), Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(backup)), nil }}
	whole.Slots.Add(0, cluster.Slots-1)
	asFounded, regrouped := newOptions(t), newOptions(t)
	check(t, Restore(asFounded, founding, groups, func(cluster.GroupID) (io.ReadCloser, error) { return whole.Open() }))
	check(t, Regroup(regrouped, founding, groups, cluster.DefaultIDRetention, func(cluster.GroupID) []Piece { return []Piece{whole} }))
	for _, o := range []Options{asFounded, regrouped} {
		s, _ := open(t, o)
		do := commandsOn(s.Group(0))
		for command, want := range map[string]string{"DBSIZE": ":2\r\n", "HLEN hash": ":300\r\n", "EXISTS emptied": ":0\r\n"} {
			if got := do(command); got != want {
				t.Errorf("%s gave %q, want %q", command, got, want)
			}
		}
	}
}
