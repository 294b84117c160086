# G13. A stranger makes a node with TLS hold gigabytes

**State:** fixed.

**How it showed.** Each of 16,000 connections sent most of a hello of 64 KiB, and the node held 2 GiB.

**Cause.** TLS held 130 KiB for each, for 30 s. The limit of 2 KiB before `AUTH` lies above TLS, and strangers could fill every place.

**Fix.** `bb1bb3a` and `d655d5a`. At most 2,048 connections may have sent 4 KiB without authenticating. Beyond that an old one is closed,
from the busiest address if possible.

A stranger who stays under 4 KiB still held about 30 KiB for each connection, which would be 2 GiB on a full port. With `35a9957` and `97ed298`, while over 10,000
connections have yet to authenticate, those under TLS that have taken a second are closed, and while over 20,000, those that have taken a quarter of one. Time at the turnstile does not count, and accepting never waits.
Strangers that wait at the turnstile cannot be told from an honest crowd, and hold what one does ([K64](K64-connections-outgrow-memory.md)).

**Cost.** In such a crowd, an honest TLS client that is itself that slow may be closed. That includes a pool that opens over 10,000 connections before it logs in on any. See also the review.

**Test.** `go test ./internal/gateway -run Strangers`. `TestStrangersInATLSHandshakeAreFew` was seen to fail without the first limit, `TestSilentStrangers` showed the fault of its first version, and the
second limit has a mutant. On a real node, 14,800 terse strangers were cut to 10,000, with a peak of 498 MiB, and a client logged in within 6 ms. All of 14,000 honest TLS clients that
connected at once were served. The first reproduction, with 14,000 connections, peaked at 585 to 760 MiB in three runs, and at 673 and 969 MiB without the second limit. More connections were not staged with real processes.

**Review, by models.** The first reader found that the first version made accepting wait, so that silent strangers kept an honest client out for over a
second (Y3). `d655d5a` mends that. The second read that commit, and noted one cost, which was not staged: an honest client that sends
kilobytes right behind its `AUTH` counts as such a stranger until the `AUTH` is parsed, and could be closed if over 2,048 do so at once. A third reader showed that the second limit closed such a pool without TLS too, although a stranger then holds only 13 KiB. `22cb8c0` leaves those alone
(`TestACrowdWithoutTLS`, seen to fail before).
