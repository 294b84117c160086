package importer

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestALargeValueIsKeptOnDisk(t *testing.T) {
	const members = 50000
	dir, set, list := t.TempDir(), &value{kind: "set"}, &value{kind: "list"}
	defer set.discard()
	defer list.discard()
	var sorted, pushed []item
	for i := range 2 * members { // each member comes twice, as it may from a scan
		text := fmt.Sprintf("%05d", i*7919%members)
		set.add(item{name: text}, dir)
		list.add(item{text: text}, dir)
		sorted, pushed = append(sorted, item{name: fmt.Sprintf("%05d", i)}), append(pushed, item{text: text})
		if held := max(len(set.items.held), len(list.items.held)); held > members/2 {
			t.Fatalf("%d items are in memory", held)
		}
	}
	if !slices.Equal(slices.Collect(set.items.all), sorted[:members]) || !slices.Equal(slices.Collect(list.items.all), pushed) {
		t.Error("the items came back changed")
	}
	if names, err := os.ReadDir(dir); len(names) > 0 || err != nil || set.failure() != nil {
		t.Errorf("the directory has %v (%v, %v)", names, err, set.failure())
	}
	set.items.spill.close()
	if set.digest(); set.failure() == nil {
		t.Error("a file that cannot be read went unnoticed")
	}
}

func TestOnlyTheEndsOfAQueueAreWritten(t *testing.T) {
	list := func(letters string) *value {
		v := &value{kind: "list"}
		for letter := range strings.SplitSeq(letters, "") {
			v.add(item{text: letter}, "")
		}
		return v
	}
	log := func(first, last uint64) *value {
		v := &value{kind: "stream", stream: newStream()}
		for id := first; id <= last; id++ {
			v.addEntry(streamID(id, 0), []string{"f", "v"}, "")
		}
		v.stream.lastID, v.stream.added = streamID(last, 0), int64(last)
		return v
	}
	for _, c := range []struct {
		have, want *value
		commands   string
	}{
		{list("abcd"), list("cdef"), "[[LTRIM k 2 3] [RPUSH k e f]]"},
		{list("cdef"), list("abcd"), "[[LTRIM k 0 1] [LPUSH k b a]]"},
		{list("ab"), list("cd"), "[[DEL k] [RPUSH k c d]]"},
		{log(1, 100), log(3, 101), "[[XADD k 101-0 f v] [XTRIM k MAXLEN 99] [XSETID k 101-0 ENTRIESADDED 101 MAXDELETEDID 0-0]]"},
	} {
		var commands []command
		changes("k", c.have, c.want, func(c command) { commands = append(commands, c) })
		if got := fmt.Sprint(commands); got != c.commands {
			t.Errorf("got %s, want %s", got, c.commands)
		}
	}
}
