# C7. A clock that was once ahead gets a sound node accused

**State:** open.

**How it showed.** A node rebooted with its clock an hour ahead, and was rebuilt within that hour, while a peer was down. Later that peer
was one of only three nodes that were up. It accused the rebuilt node, so three sound nodes with their seals had no leader, and `vouch`
refused. No answer is wrong, and the group recovers when a fourth node returns.

**Cause.** A start without a seal takes the count of syncs from the wall clock, so the count can fall, and a witness takes that for a
rollback.

**Fix.** None was tried. Once every replica has been proved after an accusation, the log could move its count above the one that it was
accused with. With the log's epoch in the list of members, as planned for [C3](C3-earlier-process-votes.md), a count from an earlier epoch
could be ignored instead.

**Cost.** None, since nothing was changed.

**Test.** `go test ./internal/sim -run TestAClockThatWasOnceAhead`, which is expected to fail. The first reproduction still shows the bug.

**Review.** There is no fix to review.
