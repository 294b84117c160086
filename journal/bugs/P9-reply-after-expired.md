# P9. An ID gets its first reply after it has got `EXPIRED`

**State:** fixed.

**How it showed.** A check from outside repeated request IDs just as they expired. One node said `EXPIRED`, and a later repeat through another node got the first reply.
That reply was the true one, and nothing ran twice.

**Cause.** An origin joined a repeat to an earlier attempt that still awaited its reply, whatever the ID's age.

**Fix.** An ID that is past the retention joins nothing, and goes to the group for its own answer (`b468455`). The origin judged that by its own wall clock, so the bug remained
where that clock was slow. Since `a8707e1` the ID must also be younger than half the retention by a majority's time. A node that has no replica, or has heard no majority since it started, has only its own clock, and joins nothing (`a4d823c`).

**Cost.** Repeats of an ID that is older than half the retention, and those through a node without a replica, travel to the leader, which joins them.

**Test.** `go test ./internal/core -run TestAnExpiredIDDoesNotGetItsFirstReply` (`76bc0ee`). It was seen to fail with the fix reverted. The check from outside held when its author ran it again with the fix.

**Review, by models.** A review found it sound: a wrong wall clock only joins more or fewer repeats, and neither runs a write twice. It noted that there was no test.
A later reader showed the bug with an origin whose clock was a second slow. `TestAnExpiredIDDoesNotGetItsFirstReplyFromASlowClock` failed before `a8707e1`, and its case of a spare node before the second commit. Another reader read those two commits, ran their tests, and found nothing: they only make an origin join fewer repeats.
