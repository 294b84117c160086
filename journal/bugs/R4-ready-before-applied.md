# R4. A follower is ready, and is elected, before it has applied its log

**State:** fixed.

**How it showed.** A node returned after 45 s, and was ready 1.1 s later with 13,715 entries to apply. The leader died, and that node was elected. Writes failed for 11.6 s,
though three other voters had applied everything.

**Cause.** Readiness, rank and handover looked at the log, and never at what had been applied.

**Fix.** A replica whose state machine has kept a follower's work waiting for a second is not ready, and is a poor candidate. If it leads all the same, it hands over. A restarted
replica is also not ready until it has applied what it held when it was proven (`e1ab020`).

**Cost.** There is a new reason for a handover, `backlog`. No format changes.

**Test.** `go test ./internal/sim -run TestAFollowerWithMuchToApply`. It was seen to fail with the fix reverted. When the author ran the first reproduction again, another node was elected, and served a write after 0.3 s.

**Review, by a model.** A review found it sound. A needless handover can repeat only while the backlog lasts.
