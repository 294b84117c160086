package storage

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/storage/faultfs"
)

// A scan must step over deleted keys until Pebble has compacted them, which it does
// when it likes. So the test stalls the disk, which keeps the deletions in the write
// buffers, and only afterwards lets them be compacted.
func TestAScanAfterAMassDeletionGoesInPages(t *testing.T) {
	const keys, perCommand, mostKeysInAPage = 100_000, 1000, 25_000
	options, disk := initialized(t), faultfs.New()
	options.FS = disk
	s, _ := open(t, options)
	m := newRealMachine(t, s.Group(0))
	staying := []string{"stays"}
	m.write("SET", "stays", "v")
	var deletions [][]string
	for first := 0; first < keys; first += perCommand {
		stays := fmt.Sprint("{t}stays", first) // among the deleted keys
		set, del := []string{"MSET", stays, "v"}, []string{"DEL"}
		for i := first; i < first+perCommand; i++ {
			key := fmt.Sprint("{t}", i)
			set, del = append(set, key, "v"), append(del, key)
		}
		m.write(set...)
		staying, deletions = append(staying, stays), append(deletions, del)
	}
	slices.Sort(staying)
	compact := func() { check(t, s.db.Compact(t.Context(), keysOf(0).Start, keysOf(0).End, false)) }
	compact()

	disk.Stall(true)
	defer disk.Stall(false) // also if the test fails, so that the store can close
	for _, del := range deletions {
		m.write(del...)
	}
	if found, pages := m.scanAll(); !slices.Equal(found, staying) || pages < keys/mostKeysInAPage {
		t.Errorf("among the deleted keys, %d pages found %d keys of %d", pages, len(found), len(staying))
	}

	disk.Stall(false)
	compact()
	if found, pages := m.scanAll(); !slices.Equal(found, staying) || pages != 1 {
		t.Errorf("after the compaction, %d pages found %d keys of %d", pages, len(found), len(staying))
	}
}

// realMachine is a state machine on real storage.
type realMachine struct {
	*kv.Machine
	t       *testing.T
	data    *Group
	applied uint64
}

func newRealMachine(t *testing.T, data *Group) *realMachine {
	m := &realMachine{Machine: must(kv.Open(data, cluster.DefaultIDRetention)), t: t, data: data, applied: 1}
	check(t, m.Advance(heavyClock, 0))
	return m
}

func (m *realMachine) write(command ...string) {
	request := transaction(command)
	m.applied++
	request.ID = kv.InternalID(heavyClock, 1, m.applied)
	must(m.Apply(&request))
	check(m.t, m.data.WriteBatch(at(1, m.applied), founders))
}

// scanAll returns, sorted, the keys that a whole SCAN finds. Its COUNT is too large to end a page.
func (m *realMachine) scanAll() (found []string, pages int) {
	for cursor := "0"; pages == 0 || cursor != "0"; pages++ {
		request, _ := kv.Prepare([][]byte{[]byte("SCAN"), []byte(cursor), []byte("COUNT"), []byte("1000")})
		encoded := must(m.Read(heavyClock, 0, &request)).Reply
		reply := must(resp.ReadReply(bufio.NewReader(bytes.NewReader(encoded))))
		cursor = reply.Elements[0].Text
		for _, key := range reply.Elements[1].Elements {
			found = append(found, key.Text)
		}
	}
	slices.Sort(found)
	return found, pages
}
