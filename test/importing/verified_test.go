package importing

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func testDroppedEqualKey(t *testing.T, s source, to target) {
	run(t, s, "MSET token valid other 1")
	run(t, to, "SET token valid")
	to.start(t, s.flags).ends(t, true)
	run(t, s, "DEL token")
	to.start(t, s.flags).ends(t, false, `key "token": the source has dropped it`)
	to.answers(t, "valid", "GETDEL", "token")
	to.start(t, s.flags).ends(t, true)
}

// A link leads to a primary. While it is locked, it holds back the writes that the primary sends to a replica.
type link struct {
	sync.Mutex
	port string
}

func startLink(t *testing.T, primary string) *link {
	l := new(link)
	address := startTwoWayRelay(t, primary, func(string) bool { return true }, func(sent string) bool {
		if strings.Contains(sent, "\r\nSET\r\n") {
			l.Lock()
			defer l.Unlock()
		}
		return true
	})
	_, l.port, _ = net.SplitHostPort(address)
	return l
}

func testLaggingReplica(t *testing.T, s source, to target) {
	link := startLink(t, s.Options().Addr)
	run(t, s, "SET a old; CONFIG SET repl-diskless-sync-delay 0")
	replica := startSource(t, "--masterauth", sourcePassword, "--replicaof", "127.0.0.1", link.port)
	await(t, "the replica", func() bool { return strings.Contains(replica.Info(t.Context()).Val(), "master_link_status:up") })

	link.Lock()
	run(t, s, "SET a new")
	j := to.start(t, replica.flags)
	await(t, "the import to wait", func() bool {
		return strings.Contains(j.output(), "behind its primary") || strings.Contains(j.output(), "Verified")
	})
	link.Unlock()
	j.ends(t, true)
	to.equals(t, s)

	run(t, replica, "CONFIG SET masterauth wrong; CLIENT KILL TYPE master")
	run(t, s, "SET a newer")
	to.start(t, replica.flags).ends(t, false, "link to its primary is down")
}

func testMisleadingAnnouncement(t *testing.T, _ source, to target) {
	other := startSource(t, "--cluster-enabled", "yes", "--cluster-port", freePort(t))
	s := startSource(t, "--cluster-enabled", "yes", "--cluster-port", freePort(t), "--cluster-announce-port", other.port)
	for _, node := range []source{other, s} {
		run(t, node, "CLUSTER ADDSLOTSRANGE 0 16383")
	}
	await(t, "both clusters", func() bool {
		return strings.Count(s.ClusterInfo(t.Context()).Val()+other.ClusterInfo(t.Context()).Val(), "cluster_state:ok") == 2
	})
	run(t, s, "SET a 1")
	to.start(t, s.flags).ends(t, false, "a server of another cluster")
}

// A cursor means nothing to a server that has restarted.
func testRestartBetweenScans(t *testing.T, s source, to target) {
	must(t, s.Eval(t.Context(), "for i = 1, 3000 do redis.call('SET', i, i) end return 1", nil).Err())
	s.save(t)
	var scans atomic.Int32
	restarted := make(chan struct{})
	j := to.start(t, s.through(t, func(request string) bool {
		if strings.Contains(request, "SCAN") && scans.Add(1) == 2 {
			<-restarted
			return false
		}
		return true
	}), "--verify-only")
	await(t, "the second scan", func() bool { return scans.Load() >= 2 })
	s.restart(t)
	close(restarted)
	j.ends(t, false, "3000 not copied, as listed")
}

// addCrowdedStream makes one whose consumers' names do not fit in a reply of Holdfast.
func addCrowdedStream(t *testing.T, s source) {
	run(t, s, "XADD jobs * a 1; XADD jobs * a 2; XGROUP CREATE jobs g 0")
	must(t, s.Eval(t.Context(), "for i = 1, 9000 do redis.call('XGROUP', 'CREATECONSUMER', 'jobs', 'g', i .. string.rep('x', 1000)) end return 1", nil).Err())
}

// XINFO STREAM gives the first and the last entry, which do not fit in one reply of Holdfast.
func testStreamOfLargeEntries(t *testing.T, s source, to target) {
	entry := "XADD jobs *" + strings.Repeat(" f "+strings.Repeat("x", 1<<20-20), 4)
	run(t, s, entry+";"+entry)
	to.start(t, s.flags).ends(t, true)
	to.answers(t, "2", "XLEN", "jobs")
}

// N215. A thousand pending entries of the consumer with the longest name do not fit in one reply either.
func testCrowdedStream(t *testing.T, s source, to target) {
	addCrowdedStream(t, s)
	run(t, s, strings.Repeat("XADD jobs * a 3;", 1000)+"XREADGROUP GROUP g "+strings.Repeat("x", 10_000)+" STREAMS jobs >")
	to.start(t, s.flags).ends(t, true, " 1 written")
	run(t, s, "XGROUP DELCONSUMER jobs g 9"+strings.Repeat("x", 1000))
	to.start(t, s.flags, "--verify-only").ends(t, false, `key "jobs": the target has another value`)
}

// The stand-in is a target that has not been finalized, and so cannot list consumers in pages.
func testUnreadableStream(t *testing.T, s source, to target) {
	addCrowdedStream(t, s)
	run(t, s, "MSET a 1 b 2")
	older := standIn(func(command string, ask func() string) string {
		if strings.HasPrefix(command, "XCONSUMERS") {
			return "-ERR unknown command\r\n"
		}
		return ask()
	}).listen(t, to.Options().Addr)
	flags := []string{"import", "--state", to.state, "--to-password-file", to.cluster.PasswordFile, "--to", older}
	startJob(t, append(flags, s.flags...)...).ends(t, false, `key "jobs": it cannot be compared`, "1 not copied, as listed")
	to.answers(t, "3", "DBSIZE", "ALL")
}

func testStreamSetBack(t *testing.T, s source, to target) {
	run(t, s, "XADD jobs 9-0 a 1; XGROUP CREATE jobs g 0; XREADGROUP GROUP g ann STREAMS jobs >; XTRIM jobs MAXLEN 0; XSETID jobs 5-0")
	to.start(t, s.flags).ends(t, true)
	to.equals(t, s)
}

func testLateWriteBesideOtherDatabases(t *testing.T, s source, to target) {
	run(t, s, "SET other 1; MOVE other 3; SET early 1")
	to.start(t, s.flags, "--database", "0").ends(t, true)
	flags := s.through(t, func(request string) bool {
		if strings.Contains(request, "PEXPIRETIME") {
			s.SetNX(t.Context(), "late", 1, 0)
		}
		return true
	})
	to.start(t, flags, "--database", "0", "--verify-only").ends(t, false, `key "late": the target lacks it`)
}
