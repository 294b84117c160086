package importing

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestImport(t *testing.T) {
	c := startCluster(t)
	for _, test := range []struct {
		name string
		run  func(*testing.T, source, target)
	}{
		{"every type, live", func(t *testing.T, s source, to target) { testEveryType(t, s, to, false) }},
		{"every type, from a file", func(t *testing.T, s source, to target) { testEveryType(t, s, to, true) }},
		{"follows", testFollows},
		{"spares the target's own data", testSparesTarget},
		{"names what it cannot take", testNamesWhatIsLeft},
		{"refuses bad input", testRefusesBadInput},
		{"cluster", testCluster},
		{"keeps what a restarted source has lost", testSourceLosesKeys},
		{"keeps what an old file of a primary lacks", testSourceRestartsFromAnOldFile},
		{"resumes from a promoted replica", testSourceMoves},
		{"does not verify a source that takes writes", testBusySource},
		{"finds keys on a node that has no slot yet", testHalfMovedSlot},
		{"outlives lost connections", testLostConnections},
		{"another database", testAnotherDatabase},
		{"client certificates", testClientCertificate},
		{"edits large values", testEditsLargeValues},
		{"edits streams and lists", testEditsAtRandom},
		{"files of other versions", testFilesOfOtherVersions},
		{"files that it cannot take whole", testIncompleteFiles},
		{"stays within the source's memory", testSourceNearItsLimit},
		{"stays within the source's memory whatever its estimates", testUnevenValuesNearTheLimit},
		{"keeps what the source has evicted or flushed", testSourceDropsKeys},
		{"mirrors no loss, however it is hidden", testHiddenLosses},
		{"goes on after a break that lost nothing", testHarmlessBreaks},
		{"keeps what a replica's primary has evicted", testEvictionBehindAReplica},
		{"keeps what was evicted behind a lagging replica", testEvictionBehindALaggingReplica},
		{"undoes no deletion that the source has lost", testLostDeletions},
		{"stops reading a source that has filled up", testSourceFillsUp},
		{"renames a large value only once", testLostReplyToRename},
		{"revokes a killed run's writes", testLateWrites},
		{"undoes no write that comes just before its own", testRacingWrites},
		{"spares what was changed after the switch", testRunAgainAfterTheSwitch},
		{"lists a dropped key that it found equal", testDroppedEqualKey},
		{"verifies a replica only if it has caught up", testLaggingReplica},
		{"scans no server of another cluster", testMisleadingAnnouncement},
		{"scans again after a restart", testRestartBetweenScans},
		{"verifies a stream of very many consumers", testCrowdedStream},
		{"lists a stream that it cannot compare", testUnreadableStream},
		{"verifies a stream of two large entries", testStreamOfLargeEntries},
		{"copies a stream whose last ID was set back", testStreamSetBack},
		{"notices a late write beside other databases", testLateWriteBesideOtherDatabases},
		{"a numbered database of a cluster", testDatabaseOfACluster},
		{"verifies no pass that overlooks a key", testOverlookedKeys},
		{"verifies no cluster that hides a key", testHiddenKey},
		{"verifies a replica that counts expired keys", testExpiredKeysOfAReplica},
		{"lists a set whose members expire", testMembersThatExpire},
		{"verifies no source that it does not understand", testUnknownSources},
		{"mirrors no command that may drop keys", testCommandsThatDropKeys},
		{"records of newer files", testRecordsOfNewerFiles},
		{"from another Holdfast", testFromHoldfast},
		{"resumes through kills", testResumes},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, startSource(t), emptyTarget(t, c)) })
	}
}

func testEveryType(t *testing.T, s source, to target, fromFile bool) {
	ctx := t.Context()
	run(t, s, `SET text hello; SET number -12345; SET mortal x EX 5000; SET far x PXAT 99999999999999
		HSET hash b 1 a two; EXPIRE hash 5000; RPUSH list a 7 a -70000; SADD numbers 1 -2 300000; SADD set a b
		ZADD sorted -inf a 0.1 b 1e300 c inf d; GEOADD places -9.14 38.72 lisbon
		XADD jobs 1-1 z 1 a 2 z 3; XADD jobs 2-0 a 1 z 2; XADD jobs 9-9 z 4 a 5 z 6; XADD jobs 9-10 b 1; XADD jobs 10-0 b 2; XADD jobs 11-0 c 3
		XGROUP CREATE jobs workers 0; XGROUP CREATE jobs late $; XGROUP CREATECONSUMER jobs late idle
		XREADGROUP GROUP workers ann COUNT 5 STREAMS jobs >; XCLAIM jobs workers bob 0 2-0 IDLE 7200000 RETRYCOUNT 4; XDEL jobs 9-10 11-0
		XADD trimmed 1-0 a 1; XGROUP CREATE trimmed g 0; XREADGROUP GROUP g ann STREAMS trimmed >; XTRIM trimmed MAXLEN 0
		XGROUP CREATE unused g $ MKSTREAM`)
	must(t, s.MSet(ctx, "", "", "\x00\xff\r\n", "\x00\xff", "largest", strings.Repeat("x", 1<<20)).Err())
	must(t, s.Eval(ctx, `for i = 1, 2500 do
		redis.call('HSET', 'big hash', 'f'..i, i); redis.call('RPUSH', 'big list', i); redis.call('SADD', 'big set', 'm'..i)
		redis.call('ZADD', 'big sorted', i/7, i); redis.call('XADD', 'log', i..'-0', 'n', i) end return 1`, nil).Err())
	run(t, s, "XGROUP CREATE log g 0; XREADGROUP GROUP g ann COUNT 1500 STREAMS log >")
	const deadline = 4102444800123
	mortalFields := map[string]string{"hash": "a", "big hash": "f77"}
	for key, field := range mortalFields {
		if s.Do(ctx, "HPEXPIREAT", key, deadline, "FIELDS", 1, field).Err() != nil { // before Redis 7.4
			delete(mortalFields, key)
		}
	}
	if fromFile {
		s.flags = []string{"--rdb", s.save(t)}
	}
	to.start(t, s.flags, "--verify-only").ends(t, false, `key "text": the target lacks it`)
	to.start(t, s.flags).ends(t, true, "Verified", "21 written")
	to.equals(t, s)
	for key, field := range mortalFields {
		if got := to.HPExpireTime(ctx, key, field).Val(); !slices.Equal(got, []int64{deadline}) {
			t.Errorf("%s of %s expires at %v", field, key, got)
		}
	}
	to.start(t, s.flags).ends(t, true, " 0 written")
	to.start(t, s.flags, "--verify-only").ends(t, true)
}

func testFollows(t *testing.T, s source, to target) {
	ctx := t.Context()
	run(t, s, "SET dropped 1")
	j := to.start(t, s.flags, "--follow")
	j.awaitFollowing(t, 1)
	to.start(t, s.flags).ends(t, false, "another import")
	run(t, s, "DEL dropped")
	await(t, "the deletion", func() bool { return strings.Contains(j.output(), " 1 deleted") })
	run(t, s, "FLUSHALL; SET a 1; SET b 1; HSET h old 1 kept 1; EXPIRE h 5000; SET retyped 1; XGROUP CREATE jobs g $ MKSTREAM")
	j.awaitFollowing(t, 2)
	run(t, s, "CLIENT KILL USER reader; DEL b")
	j.awaitFollowing(t, 3)
	run(t, s, "RENAME a renamed; HDEL h old; PERSIST h; DEL retyped; SADD retyped x")
	for i := range 1500 {
		run(t, s, fmt.Sprintf("INCR n; RPUSH l %d; ZINCRBY z 0.1 m%d; XADD jobs * n 1; XREADGROUP GROUP g c%d STREAMS jobs >", i, i%7, i))
	}
	await(t, "the last change", func() bool { return to.Get(ctx, "n").Val() == "1500" && to.XLen(ctx, "jobs").Val() == 1500 })
	run(t, s, "XGROUP DELCONSUMER jobs g c3")
	must(t, j.Process.Signal(os.Interrupt))
	j.ends(t, true, "Verified")
	to.equals(t, s)
}

func testSparesTarget(t *testing.T, s source, to target) {
	run(t, to, "SET own mine; SET both mine; SET same mine")
	run(t, s, "RPUSH both theirs; SET same mine; SET edited 1; SET dropped 1")
	to.start(t, s.flags).ends(t, false, `key "both": the target has a value that this import did not write`)
	run(t, to, "SET edited mine; SET dropped mine")
	run(t, s, "DEL both same dropped")
	to.start(t, s.flags).ends(t, false, `key "edited"`)
	for _, key := range []string{"own", "both", "same", "edited", "dropped"} {
		if got := to.Get(t.Context(), key).Val(); got != "mine" {
			t.Errorf("%s became %q", key, got)
		}
	}
	to.start(t, startSource(t).flags).ends(t, false, "its own --state")
}

func testNamesWhatIsLeft(t *testing.T, s source, to target) {
	huge := strings.Repeat("x", 1<<20+1)
	run(t, s, fmt.Sprintf("SET fine 1; SET other 1; MOVE other 3; SET huge %s; RPUSH list a %[1]s; XADD stream * a %[1]s; SET %s 1", huge, huge[:5000]))
	run(t, s, "RPUSH wide"+strings.Repeat(" "+huge[1:], 9)) // more than one reply can hold
	must(t, s.FunctionLoad(t.Context(), "#!lua name=l\nredis.register_function('f', function() return 1 end)").Err())
	for _, flags := range [][]string{s.flags, {"--rdb", s.save(t)}} {
		to = emptyTarget(t, to.cluster)
		to.start(t, flags).ends(t, false, "database 3", "function libraries", `key "huge"`, `key "list"`, `key "stream"`, "over 4 KiB", "6 not copied, as listed")
		if keys := to.Keys(t.Context(), "*").Val(); len(keys) != 2 || to.LLen(t.Context(), "wide").Val() != 9 {
			t.Errorf("the target has %.20q", keys)
		}
	}
	must(t, s.Do(t.Context(), "ACL", "SETUSER", "reader", "-function").Err()) // I1260
	emptyTarget(t, to.cluster).start(t, s.flags).ends(t, false, "function libraries")
	const moduleKey = "\x07\x03doc\x81\x45\xe2\x52\x38\xdf\x91\x2c\x03\x05\x02{}\x00"
	file := writeFile(t, append([]byte("REDIS0010"+moduleKey+"\xff"), make([]byte, 8)...))
	to.start(t, nil, "--rdb", file).ends(t, false, `key "doc": Holdfast does not have its type, "ReJSON-RL"`)
}

func testRefusesBadInput(t *testing.T, s source, to target) {
	run(t, s, "SET a 1; RPUSH b 1 2 3")
	path := s.save(t)
	whole, err := os.ReadFile(path)
	must(t, err)
	flipped := slices.Clone(whole)
	flipped[len(whole)-12] ^= 1
	for phrase, content := range map[string][]byte{"not an RDB file": nil, "truncated": whole[:20], "damaged": whole[:len(whole)-3], "checksum": flipped} {
		to.start(t, nil, "--rdb", path, "--rdb", writeFile(t, content)).ends(t, false, phrase)
	}
	to.start(t, nil, "--rdb", path, "--rdb", path).ends(t, false, "in an earlier file too")
	to.start(t, s.flags, "--from", s.Options().Addr).ends(t, false, "only one address")
	wrong := writeFile(t, []byte("wrong"))
	to.start(t, s.flags, "--from-password-file", wrong).ends(t, false, "the source", "WRONGPASS")
	to.start(t, s.flags, "--to-password-file", wrong).ends(t, false, "the target", "WRONGPASS")
	startJob(t, "import", "--rdb", path, "--state", to.state, "--to", s.Options().Addr, "--to-password-file", writeFile(t, []byte(sourcePassword))).
		ends(t, false, "not a Holdfast node")
	if keys, err := to.Keys(t.Context(), "*").Result(); len(keys) != 0 || err != nil {
		t.Errorf("the target has %q (%v)", keys, err)
	}
}

func testCluster(t *testing.T, _ source, to target) {
	ctx, bus := t.Context(), freePort(t)
	a := startSource(t, "--cluster-enabled", "yes", "--cluster-port", bus)
	b := startSource(t, "--cluster-enabled", "yes", "--cluster-port", freePort(t))
	run(t, a, "CLUSTER ADDSLOTSRANGE 0 8000")
	run(t, b, "CLUSTER ADDSLOTSRANGE 8001 16383; CLUSTER MEET 127.0.0.1 "+a.port+" "+bus)
	await(t, "the source's cluster", func() bool {
		return strings.Count(a.ClusterInfo(ctx).Val()+b.ClusterInfo(ctx).Val(), "cluster_state:ok") == 2
	})
	both := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{a.Options().Addr}, Password: sourcePassword})
	defer both.Close()
	write := func() {
		for i := range 20 {
			run(t, both, fmt.Sprintf("XADD s%d * a 1; INCR n%[1]d", i))
		}
	}
	write()
	j := to.start(t, a.flags, "--follow")
	j.awaitFollowing(t, 1)
	write()
	for i := range 20 {
		await(t, "a change", func() bool { return to.Get(ctx, fmt.Sprint("n", i)).Val() == "2" })
	}
	must(t, j.Process.Signal(os.Interrupt))
	j.ends(t, true)
	to.equals(t, a, b)
	to.start(t, a.flags, "--from", b.Options().Addr).ends(t, true, " 0 written")

	to = emptyTarget(t, to.cluster)
	to.start(t, nil, "--rdb", a.save(t), "--rdb", b.save(t)).ends(t, true)
	to.equals(t, a, b)
}

func testResumes(t *testing.T, s source, to target) {
	ctx := t.Context()
	must(t, s.Eval(ctx, "for i = 1, 100000 do redis.call('RPUSH', 'list', i) end return 1", nil).Err())
	j := to.start(t, s.flags)
	await(t, "part of the list", func() bool { return to.LLen(ctx, "list").Val() > 0 })
	_, _ = j.Process.Kill(), j.Wait()
	part := to.LLen(ctx, "list").Val()
	t.Log("the import was killed after", part, "elements")

	j = to.start(t, s.flags)
	await(t, "more of the list", func() bool { return to.LLen(ctx, "list").Val() >= min(part+2000, 100000) })
	must(t, to.cluster.Nodes()[1].Kill())
	j.ends(t, true)
	to.equals(t, s)
}
