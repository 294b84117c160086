# C7. A clock that was once ahead gets a sound node accused

**State:** fixed.

**How it showed.** A node rebooted with its clock an hour ahead, and was rebuilt within that hour, while a peer was down. Later that peer
was one of only three nodes that were up. It accused the rebuilt node, so three sound nodes with their seals had no leader, and `vouch`
refused. No answer is wrong, and the group recovers when a fourth node returns.

**Cause.** A start without a seal takes the count of syncs from the wall clock, so the count can fall, and a witness takes that for a
rollback.

**Fix.** From level 3 the log names each process that it proves ([C3](C3-earlier-process-votes.md)), and keeps the first count of an earlier
one if that was higher. The rebuilt node thus knows that it was proved after the process that told those counts, and takes them for no
evidence (`3b9f7e0`). If such a count is a later process's instead, the log itself says so.

**Cost.** While its own count is below the earlier process's, such a node ignores witnesses of higher counts. The fix needs level 3, and a
leader must have named the process whose clock was ahead. If the rebuilt node reboots after the true time has caught up, and the peer has been
down all that while, it is still accused. It is a suspect then in any case, but `vouch` refuses it.

**Test.** `go test ./internal/sim -run TestAClockThatWasOnceAhead`, which fails at level 2. The first reproduction now holds on real processes.

**Review, by a model.** A second reader traced, in the code, whether a sound node can be superseded after a sealed restart, a `vouch`, a restore, a removal or a
truncated entry, and found no such case while the clocks are right. It staged no further case with a wrong clock.
