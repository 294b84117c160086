# C601. A leader that is restored with its memory fills an index of its log twice

**State:** fixed where the freeze shows. The rest is part of [C3](C3-earlier-process-votes.md).

**How it showed.** A new test restored a leader that could send but not yet hear. It noticed the freeze, started again as a suspect and was proven, and then applied another entry than its peers at one index.

**Cause.** It went on in its old term, and gave a new write an index that it had used after the snapshot. Raft takes entries of one index and term for the same, so no leader replaced it. Followers that were behind would have taken it too.

**Fix.** Its peers ignore its appends until it has echoed a recent heartbeat, and it cuts its own uncommitted entries from its log on noticing the freeze (`replica/frozen.go`). [The design](../frozen-machines.md) has the cost.

**Test.** `TestARestoredLeaderIsNotHeardUntilItHasHeardItsPeers` in `internal/sim` fails without either rule.
