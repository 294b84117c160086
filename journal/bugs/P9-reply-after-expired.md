# P9. An ID gets its first reply after it has got `EXPIRED`

**State:** fixed.

**How it showed.** A check from outside repeated request IDs just as they expired. One node said `EXPIRED`, and a later repeat through another node got the first reply.
That reply was the true one, and nothing ran twice.

**Cause.** An origin joined a repeat to an earlier attempt that still awaited its reply, whatever the ID's age.

**Fix.** An ID that is past the retention joins nothing, and goes to the group for its own answer (`b468455`). The origin judges that by its own wall clock. If that
clock is behind, it joins for so much longer, but only to an attempt that began within the last 3 s.

**Cost.** None.

**Test.** `go test ./internal/core -run TestAnExpiredIDDoesNotGetItsFirstReply` (`76bc0ee`). It was seen to fail with the fix reverted. The check from outside held when its author ran it again with the fix.

**Review.** A review found it sound: a wrong wall clock only joins more or fewer repeats, and neither runs a write twice. It noted that there was no test.
