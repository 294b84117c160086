package importing

import (
	"net"
	"strings"
	"sync"
	"testing"
)

// The primary's eviction is still on its way to the replica when the import resumes.
func testEvictionBehindALaggingReplica(t *testing.T, s source, to target) {
	run(t, s, "MSET a 1 b 2; SET mortal 3 EX 5000")
	flowing := make(chan struct{})
	release := sync.OnceFunc(func() { close(flowing) })
	defer release()
	relay := startTwoWayRelay(t, s.Options().Addr, func(string) bool { return true }, func(reply string) bool {
		if strings.Contains(reply, "\r\n$6\r\nMORTAL\r\n") {
			<-flowing
		}
		return true
	})
	relayed := s
	_, relayed.port, _ = net.SplitHostPort(relay)
	replica := startReplica(t, relayed)
	to.start(t, replica.flags).ends(t, true)

	run(t, s, evictMortalKeys)
	j := to.start(t, replica.flags)
	await(t, "the import to wait", func() bool { return strings.Contains(j.output(), "is behind its primary") })
	release()
	j.ends(t, false, "lacks 1 of the 3 keys")
	to.answers(t, "3", "GET", "mortal")
}

func testLostDeletions(t *testing.T, s source, to target) {
	run(t, s, "MSET kept 1 token valid reused 1; RPUSH payouts 42")
	to.start(t, s.flags).ends(t, true)
	for _, change := range []string{"DEL reused", "SET reused 2", "SAVE; DEL token; LPOP payouts"} {
		run(t, s, change)
		to.start(t, s.flags).ends(t, true)
		to.equals(t, s)
	}
	s = s.restart(t)
	for range 2 {
		to.start(t, s.flags).ends(t, false, "lacks 0 of the 2 keys", "has 2 that it had deleted")
		to.answers(t, "0", "EXISTS", "token")
		to.answers(t, "0", "EXISTS", "payouts")
	}

	// Neither a deletion that has lasted nor a new key is a loss.
	run(t, s, "DEL token payouts; SET new 1")
	to.start(t, s.flags).ends(t, true)
	to.equals(t, s)

	s = s.restart(t)
	to.start(t, s.flags, "--new-source").ends(t, true)
	to.equals(t, s)
}
