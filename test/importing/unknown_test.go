package importing

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// I600. The stand-in is a cluster of one node that has numbered databases, as in Valkey 9.
func testDatabaseOfACluster(t *testing.T, s source, to target) {
	run(t, s, "MSET a one b one; MOVE a 1; MOVE b 1")
	flags := s.asCluster(t, func(_ string, ask func() string) string { return ask() })
	to.start(t, flags, "--database", "1").ends(t, true, "of the source (2)")
	to.answers(t, "one", "GET", "a")
	to.answers(t, "one", "GET", "b")
}

// I600. The stand-in is a Redis 8.8 that counts a key of another's slot, and hides it. Another key expires
// once it has been read, so the pass finds as many as are left.
func testHiddenKey(t *testing.T, s source, to target) {
	run(t, s, "SET a 1 EX 5000")
	run(t, to, fmt.Sprint("SET a 1 PXAT ", s.Do(t.Context(), "PEXPIRETIME", "a").Val()))
	var read atomic.Bool
	flags := s.asCluster(t, func(command string, ask func() string) string {
		switch {
		case strings.HasPrefix(command, "CLUSTER SLOT-STATS"):
			return "*1\r\n*2\r\n:0\r\n*2\r\n" + bulk("key-count") + ":0\r\n"
		case strings.HasPrefix(command, "PEXPIRETIME"):
			read.Store(true)
		case !read.Load():
			return withInfo("keys=1,expires=1", "keys=2,expires=2")(command, ask)
		}
		return ask()
	})
	to.start(t, flags, "--verify-only").ends(t, false, "had 1 keys of slots that it does not serve")
}

// asCluster is behind, for a stand-in that is also a cluster of one node.
func (s source) asCluster(t *testing.T, answer standIn) []string {
	var port atomic.Value
	flags := s.behind(t, func(command string, ask func() string) string {
		switch command {
		case "CLUSTER SLOTS":
			return fmt.Sprintf("*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n%s:%s\r\n%s", bulk("127.0.0.1"), port.Load(), bulk("id"))
		case "CLUSTER SHARDS":
			return "*0\r\n"
		}
		return withInfo("cluster_enabled:0", "cluster_enabled:1")(command, func() string { return answer(command, ask) })
	})
	_, listening, _ := net.SplitHostPort(flags[1])
	port.Store(listening)
	return flags
}

// I600. Whatever makes a pass overlook a key, the source's count shows it.
func testOverlookedKeys(t *testing.T, s source, to target) {
	run(t, s, "SET a 1 EX 5000")
	for hidden, reply := range map[string]string{"SCAN": "*2\r\n$1\r\n0\r\n*0\r\n", "TYPE": "+none\r\n"} {
		flags := s.behind(t, func(command string, ask func() string) string {
			if strings.HasPrefix(command, hidden) {
				return reply
			}
			return ask()
		})
		to.start(t, flags, "--verify-only").ends(t, false, "0 keys were found where the source counts 1")
	}
}

// A replica counts the keys that have expired until its primary removes them.
func testExpiredKeysOfAReplica(t *testing.T, _ source, to target) {
	s := startSource(t, "--enable-debug-command", "yes")
	replica := startReplica(t, s)
	run(t, s, "DEBUG SET-ACTIVE-EXPIRE 0; SET lasting 1; SET expired 1 PX 1")
	await(t, "both keys", func() bool { return replica.DBSize(t.Context()).Val() == 2 })
	to.start(t, replica.flags).ends(t, true, "of the source (1)")
}

// I601. The stand-in is Redis 8.12, in which one member of a set expires.
func testMembersThatExpire(t *testing.T, s source, to target) {
	run(t, s, "SADD online driver; SADD fleet driver")
	flags := s.behind(t, func(command string, ask func() string) string {
		switch command {
		case "SPEXPIRETIME ONLINE MEMBERS 1 DRIVER":
			return "*1\r\n:4102444800000\r\n"
		case "SPEXPIRETIME FLEET MEMBERS 1 DRIVER":
			return "*1\r\n:-1\r\n"
		}
		return withInfo("redis_version:", "redis_version:8.12.0-")(command, ask)
	})
	to.start(t, flags).ends(t, false, `key "online": some of its members expire`, "knows only up to 8.8", "not verified")
	to.answers(t, "[fleet]", "KEYS", "*")
}

// I601.
func testUnknownSources(t *testing.T, s source, to target) {
	run(t, s, "SET a 1")
	const stats, modules = "# Commandstats\r\n", "# Modules\r\n"
	for phrase, edit := range map[string][]string{
		"valkey 9.2.0, and the import knows only up to 9.1": {"gcc_version:", "valkey_version:9.2.0\r\ngcc_version:"},
		"other 1.0, a server that the import does not know": {"gcc_version:", "other_version:1.0\r\ngcc_version:"},
		"has run SEXPIRE, a command that":                   {stats, stats + "cmdstat_sexpire:calls=1,usec=1\r\n"},
		"has tags, a module that":                           {modules, modules + "module:name=tags,ver=1\r\nmodule:name=lua,ver=1\r\n"},
		"does not count its commands":                       {stats, ""},
	} {
		to := emptyTarget(t, to.cluster)
		to.start(t, s.behind(t, withInfo(edit...))).ends(t, false, phrase, "not verified")
		to.answers(t, "1", "GET", "a")
	}
}

// I602. The stand-in puts the deletion down to another command. Only one that names its keys counts as a client's change.
func testCommandsThatDropKeys(t *testing.T, _ source, to target) {
	const described = "*1\r\n*4\r\n$8\r\nJSON.DEL\r\n:2\r\n*1\r\n+write\r\n:1\r\n"
	for name, left := range map[string]string{"cluster|flushslot": "1", "cluster|setslot": "1", "debug": "1", "dropsome": "1", "json.del": "0"} {
		s, to := startSource(t), emptyTarget(t, to.cluster)
		run(t, s, "SET a 1")
		flags := s.behind(t, func(command string, ask func() string) string {
			if command == "COMMAND INFO JSON.DEL" {
				return described
			}
			return withInfo("cmdstat_del:", "cmdstat_"+name+":")(command, ask)
		})
		to.start(t, flags).ends(t, true)
		run(t, s, "DEL a")
		to.start(t, flags).ends(t, false)
		to.answers(t, left, "EXISTS", "a")
	}
}

// I603.
func testRecordsOfNewerFiles(t *testing.T, _ source, to target) {
	file := func(content string) []string {
		return []string{"--rdb", writeFile(t, slices.Concat([]byte(content+"\xff"), make([]byte, 8)))}
	}
	// Key b is in slot 3300, which is on its way from the giver to the taker.
	taker := file("VALKEY080" + "\xf3\x04name\x01\x00\x4f\xa0" + "\xfe\x00\xfb\x02\x00" + "\x00\x01a\x01x" + "\x00\x01b\x03old")
	to.start(t, taker).ends(t, false, "while slots 0-4000 were being migrated")
	to.start(t, taker, file("VALKEY080\x00\x01b\x03new")...).ends(t, true, "of the source (2)")
	to.answers(t, "new", "GET", "b")

	for phrase, content := range map[string]string{
		`key "m": a module keeps data`:          "REDIS0014" + "\xf3\x01NAME\x02\x07\x00" + "\x00\x01m\x01x" + "\x00\x01n\x01x",
		"the data of the module ReJSON-RL":      "REDIS0014" + "\xf7\x81\x45\xe2\x52\x38\xdf\x91\x2c\x03\x02\x02\x00",
		"does not know this type of record, 34": "REDIS0014\x22\x01k",
		"this type of record, 242":              "VALKEY080\xf2",
		"newer than the import knows":           "REDIS0015\x00\x01k\x01x",
		"has 1 keys, and should have 2":         "REDIS0014\xfe\x00\xfb\x02\x00\x00\x01k\x01x",
	} {
		to.start(t, file(content)).ends(t, false, phrase)
	}
	to.answers(t, "0", "EXISTS", "m")
	to.answers(t, "1", "EXISTS", "n")
}

// I604.
func testFromHoldfast(t *testing.T, _ source, to target) {
	from := labtest.Start(t, lab.Options{Nodes: 3, Groups: 3, Replicas: 1, Direct: true})
	client := redis.NewClient(&redis.Options{Addr: from.Nodes()[0].Client, Password: from.Password, MaxRetries: 30})
	defer client.Close()
	run(t, client, "SET a 1; SET b 2; SET c 3 EX 5000")
	flags := []string{"--from", from.Nodes()[0].Client, "--from", from.Nodes()[1].Client, "--from-password-file", from.PasswordFile}
	to.start(t, flags).ends(t, true, "copying: 3 of 3 keys", "verifying: 3 of 3 keys", "of the source (3)")
	to.start(t, flags, "--follow").ends(t, false, "import without --follow")

	// The source's estimates of relative deadlines move a little. A larger move is a change.
	run(t, client, "HSET h f 1 g 2; HEXPIRE h 5000 FIELDS 1 f")
	to.start(t, flags).ends(t, true)
	for shift, same := range map[int64]bool{20: true, 1000: false} {
		shifted := standIn(func(_ string, ask func() string) string {
			return regexp.MustCompile(`:\d{13}\r`).ReplaceAllStringFunc(ask(), func(deadline string) string {
				at, _ := strconv.ParseInt(deadline[1:14], 10, 64) // it has matched
				return fmt.Sprintf(":%d\r", at+shift)
			})
		}).listen(t, from.Nodes()[0].Client)
		to.start(t, flags[4:], "--from", shifted, "--verify-only").ends(t, same, map[bool]string{true: " 0 not copied", false: " 2 not copied"}[same])
	}

	run(t, client, "DEL a") // a flush, or a restored backup, would look the same
	to.start(t, flags).ends(t, false, "copies were kept")
	to.answers(t, "1", "GET", "a")
	to.start(t, flags, "--new-source").ends(t, true, "1 deleted")
}
