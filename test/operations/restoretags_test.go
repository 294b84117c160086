package operations

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/backup"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/importer"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// fillEveryType writes keys of every type, some of them too large for one command.
func fillEveryType(t *testing.T, connection *redis.Client, tag string) {
	key := func(name string) string { return "{" + tag + "}" + name }
	_, err := connection.Pipelined(t.Context(), func(p redis.Pipeliner) error {
		for i := range 1200 {
			p.Set(t.Context(), key(fmt.Sprint("trip:", i)), fmt.Sprint(i, "\x00\xff"), 0)
			p.HSet(t.Context(), key("fares"), i, strings.Repeat("x", 2000))
			p.ZAdd(t.Context(), key("ranks"), redis.Z{Score: float64(i) / 3, Member: i})
		}
		p.Do(t.Context(), "SET", "lease:"+key(""), "held", "EX", 1000)
		p.Do(t.Context(), "SET", key("offer"), "open", "EXAT", 4102444800)
		p.RPush(t.Context(), key("queue"), "a", "b", "a")
		p.SAdd(t.Context(), key("free"), 1, 2, 3)
		p.Do(t.Context(), "XADD", key("events"), "1-1", "kind", "hail")
		p.Do(t.Context(), "XGROUP", "CREATE", key("events"), "billing", "0")
		p.Do(t.Context(), "XREADGROUP", "GROUP", "billing", "clerk", "STREAMS", key("events"), ">")
		return nil
	})
	must(t, err)
}

func describeCity(t *testing.T, connection *redis.Client, tag string) map[string]string {
	reads := map[string][]any{
		"string": {"GET"}, "hash": {"HMGET", 0, 7, 1199, "extra"}, "zset": {"ZRANGE", 0, -1, "WITHSCORES"}, "list": {"LRANGE", 0, -1},
		"set": {"SMISMEMBER", 1, 2, 3, 4}, "stream": {"XPENDING", "billing"},
	}
	all := map[string]string{}
	keys := connection.Scan(t.Context(), 0, "*{"+tag+"}*", 1000).Iterator()
	for key := range keys.Vals(t.Context()) {
		if strings.Contains(key, "trip:") { // most are
			all[key] = connection.Get(t.Context(), key).Val()
			continue
		}
		read := reads[connection.Type(t.Context(), key).Val()]
		value, err := connection.Do(t.Context(), append([]any{read[0], key}, read[1:]...)...).Result()
		must(t, err)
		all[key] = fmt.Sprint(value, connection.TTL(t.Context(), key).Val() > 0)
	}
	must(t, keys.Err())
	return all
}

// neighbourOf returns another tag of the same slot.
func neighbourOf(tag string) string {
	for i := 0; ; i++ {
		if other := fmt.Sprint(tag, i); cluster.Slot([]byte(other)) == cluster.Slot([]byte(tag)) {
			return other
		}
	}
}

func TestOneCityIsPutBackWhileTheOthersServe(t *testing.T) {
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Groups: 2, Direct: true}), program(labtest.Binary(t))
	connection, dir, neighbour := plainClient(t, c), t.TempDir(), "{"+neighbourOf("lisbon")+"}trip"
	fillEveryType(t, connection, "lisbon")
	must(t, connection.MSet(t.Context(), neighbour, "old", "lisbon", "old").Err())
	began, want := time.Now(), describeCity(t, connection, "lisbon")
	operate(t, c, "backup", "--out", dir)
	restoreTags := func(more ...string) []string {
		return append([]string{"restore-tags", "--from", dir, "--to", c.Node("n1").Client, "--to-password-file", c.PasswordFile}, more...)
	}
	if output, _ := holdfast.succeeds(t, restoreTags("lisbon")...); !strings.Contains(output, "is as in the backup") {
		t.Errorf("with nothing changed, it said:\n%s", output)
	}

	load := startCounters(t, c, "a")
	for _, command := range []string{
		"DEL {lisbon}fares {lisbon}events lease:{lisbon} {lisbon}queue", "SET {lisbon}queue other-type", "SET {lisbon}trip:7 wrong", "PERSIST {lisbon}offer",
		"ZREMRANGEBYRANK {lisbon}ranks 5 50", "SADD {lisbon}free 4", "SET {lisbon}stray 1", "HSET more:{lisbon} a b", "MSET " + neighbour + " new lisbon new",
	} {
		var args []any
		for word := range strings.FieldsSeq(command) {
			args = append(args, word)
		}
		must(t, connection.Do(t.Context(), args...).Err())
	}
	spoilt := describeCity(t, connection, "lisbon")
	output, _ := holdfast.succeeds(t, restoreTags("lisbon")...)
	for _, line := range []string{"to overwrite: 5,", `to delete: 2, such as ["more:{lisbon}" "{lisbon}stray"]`, "to bring back: 3,", "nothing has changed"} {
		if !strings.Contains(output, line) {
			t.Errorf("it did not say %q, but:\n%s", line, output)
		}
	}
	holdfast.fails(t, "no key with the tag {lisbom}", restoreTags("--apply", "lisbon", "lisbom")...)
	holdfast.fails(t, "is no hash tag", restoreTags("--apply", "{lisbon}")...)
	if !maps.Equal(describeCity(t, connection, "lisbon"), spoilt) {
		t.Error("keys changed without --apply, or after a refusal")
	}

	holdfast.succeeds(t, restoreTags("--apply", "lisbon")...)
	load.stop()
	got := describeCity(t, connection, "lisbon")
	for key := range maps.Keys(got) {
		if got[key] != want[key] {
			t.Errorf("%s is %.80q; want %.80q", key, got[key], want[key])
		}
	}
	left := connection.TTL(t.Context(), "lease:{lisbon}").Val()
	if len(got) != len(want) || (left+time.Since(began)-1000*time.Second).Abs() > 30*time.Second {
		t.Errorf("the city has %d keys, and its lease %s; want %d", len(got), left, len(want))
	}
	if others := fmt.Sprint(connection.MGet(t.Context(), neighbour, "lisbon").Val()); others != "[new new]" {
		t.Errorf("the other keys of the slot are %s", others)
	}
}

// O1202.
func TestNoKeyThatAUserCannotSeeIsCalledRestoredOrImported(t *testing.T) {
	t.Parallel()
	c := startWithUsers(t, lab.Options{Nodes: 1, Direct: true}, map[string]string{"city": "acl = '~{lisbon}* ~holdfast-import:* +@all'", "all": "acl = '~* +@all'"})
	connection, holdfast, dir, secret := plainClient(t, c.Cluster), program(labtest.Binary(t)), t.TempDir(), filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(secret, []byte("secret"), 0o600))
	must(t, connection.Set(t.Context(), "{lisbon}driver", "free", 0).Err())
	operate(t, c.Cluster, "backup", "--out", dir)
	must(t, connection.Set(t.Context(), "trip:{lisbon}", "spoilt", 0).Err())

	other := labtest.Start(t, lab.Options{Nodes: 1, Direct: true})
	holdfast.fails(t, "may read every key in --from-user", "import", "--from", c.Node("n0").Client, "--from-user", "city", "--from-password-file", secret,
		"--to", other.Node("n0").Client, "--to-password-file", other.PasswordFile, "--state", t.TempDir())

	restoreAs := []string{"restore-tags", "lisbon", "--apply", "--from", dir, "--to", c.Node("n0").Client, "--to-password-file", secret, "--to-user"}
	holdfast.fails(t, "a user that may read every key", append(restoreAs, "city")...)
	holdfast.succeeds(t, append(restoreAs, "all")...)
	if left := connection.Exists(t.Context(), "trip:{lisbon}").Val(); left != 0 {
		t.Error("the key that the backup lacks is still there")
	}
}

// restoreLisbon applies a backup in this process, so that a test can act between its passes.
func restoreLisbon(t *testing.T, c *lab.Cluster, dir string, out io.Writer) error {
	var slots cluster.SlotSet
	slot := int(cluster.Slot([]byte("lisbon")))
	slots.Add(slot, slot)
	excerpt, err := backup.OpenExcerpt(dir, &slots, io.Discard)
	must(t, err)
	defer excerpt.Close()
	target := importer.Endpoint{Addresses: []string{c.Node("n0").Client}, Password: c.Password}
	return importer.Overwriting{Backup: excerpt.Ask, Tags: []string{"lisbon"}, Target: target, Apply: true, Out: out}.Run(t.Context())
}

// O1203.
func TestRestoringATagNamesTheKeysThatHaveExpired(t *testing.T) {
	t.Parallel()
	c, dir := labtest.Start(t, lab.Options{Nodes: 1, Direct: true}), t.TempDir()
	connection := plainClient(t, c)
	must(t, connection.Set(t.Context(), "{lisbon}held", "trip", 0).Err())
	eventually(t, func() error { // until a backup is quick enough to hold the offer
		dir = t.TempDir()
		must(t, connection.Set(t.Context(), "{lisbon}offer", "trip", 2*time.Second).Err())
		operate(t, c, "backup", "--out", dir)
		return connection.Get(t.Context(), "{lisbon}offer").Err()
	})
	must(t, connection.Del(t.Context(), "{lisbon}held", "{lisbon}offer").Err())
	time.Sleep(2 * time.Second)
	var said strings.Builder
	must(t, restoreLisbon(t, c, dir, &said))
	if text := said.String(); !strings.Contains(text, `as expired: 1, such as ["{lisbon}offer"]`) || strings.Contains(text, "every key") {
		t.Errorf("it said:\n%s", text)
	}
}

// O1204. A relative TTL stands still while its group is down, so the key's deadline moves with no write.
func TestAnOutageDuringTheRestoreOfATagIsNotBlamedOnClients(t *testing.T) {
	t.Parallel()
	c, dir := labtest.Start(t, lab.Options{Nodes: 1, Direct: true}), t.TempDir()
	connection, n0 := plainClient(t, c), c.Node("n0")
	must(t, connection.Set(t.Context(), "{lisbon}lease", "held", time.Hour).Err())
	operate(t, c, "backup", "--out", dir)
	must(t, connection.Set(t.Context(), "{lisbon}stray", 1, 0).Err())
	must(t, restoreLisbon(t, c, dir, &afterLine{text: "comparing again", step: func() {
		must(t, n0.Stop())
		time.Sleep(time.Second)
		must(t, errors.Join(n0.Start(), n0.WaitReady(t.Context())))
	}}))
}
