package importing

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// Each file was saved by the server in its name, after those of testdata/commands.txt that it knows.
func testFilesOfOtherVersions(t *testing.T, s source, to target) {
	ctx := t.Context()
	commands, err := os.ReadFile("testdata/commands.txt")
	must(t, err)
	common, _, _ := strings.Cut(string(commands), "HPEXPIREAT")
	run(t, s, common)
	for _, c := range []struct {
		name, owners string
		deadline     int64
		left         []string
	}{
		{"redis-6.2", `["ann" "ann" "ann"]`, -1, nil},
		{"redis-7.4", `["ann" "ann" "ann"]`, 4102444800123, nil},
		{"redis-8.6", `["ann" "ann" "ann"]`, 4102444800123, []string{`"vectorset"`, "1 not copied, as listed"}},
		{"redis-8.8", `["ann" "ann" ""]`, 4102444800123, []string{`"vectorset"`, `type, "array"`, "2 not copied, as listed"}},
		{"valkey-9.1", `["ann" "ann" "ann"]`, 4102444800123, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			to := emptyTarget(t, to.cluster)
			to.start(t, nil, "--rdb", "testdata/"+c.name+".rdb").ends(t, c.left == nil, c.left...)
			same := func(got, want any) {
				t.Helper()
				if fmt.Sprint(got) != fmt.Sprint(want) {
					t.Errorf("got %v, want %v", got, want)
				}
			}
			for _, key := range s.Keys(ctx, "[^j]*").Val() {
				same(describe(t, to.Client, key), describe(t, s.Client, key))
			}
			same(to.Do(ctx, "XRANGE", "jobs", "-", "+").Val(), s.Do(ctx, "XRANGE", "jobs", "-", "+").Val())
			var owners []string
			for _, p := range to.XPendingExt(ctx, &redis.XPendingExtArgs{Stream: "jobs", Group: "g", Start: "-", End: "+", Count: 9}).Val() {
				owners = append(owners, p.Consumer)
			}
			same(fmt.Sprintf("%q", owners), c.owners)
			same(to.HKeys(ctx, "hash").Val(), "[z a m]")
			for _, key := range []string{"mortal", "long-mortal"} {
				same(to.HPExpireTime(ctx, key, "kept", "field").Val(), []int64{-1, c.deadline})
			}
		})
	}
}

func testIncompleteFiles(t *testing.T, _ source, to target) {
	file := func(records string) string {
		return writeFile(t, slices.Concat([]byte("REDIS0011"+records+"\xff"), make([]byte, 8)))
	}
	// A list of one listpack with 65,536 elements, whose count does not fit in its header.
	const uncounted = "\x12\x01l\x01\x02\x80\x00\x02\x00\x07" + "\x07\x00\x02\x00\xff\xff"
	to.start(t, nil, "--rdb", file(uncounted+strings.Repeat("\x07\x01", 1<<16)+"\xff")).ends(t, true)
	if got := to.LLen(t.Context(), "l").Val(); got != 1<<16 {
		t.Errorf("the list has %d elements", got)
	}
	to.start(t, nil, "--rdb", file("\x00\x01k\x81\x00\x00\x10\x00\x00\x00\x00\x00")).ends(t, false, "runs past the end of the file")
	to.start(t, nil, "--rdb", file("\xfd\x01\x00\x00\x00\x00\x01k\x01v")).ends(t, true, "1 of the 1 keys have expired", " 0 written")
	to.start(t, nil, "--rdb", t.TempDir()).ends(t, false, "a directory or a pipe")

	s := startSource(t, "--appendonly", "yes")
	run(t, s, "SET only-in-the-log 1")
	to.start(t, nil, "--rdb", filepath.Join(s.dir, "appendonlydir", "appendonly.aof.1.base.rdb")).ends(t, false, "only the base of an append-only log")
}
