# G13. A stranger makes a node with TLS hold gigabytes

**State:** partly fixed.

**How it showed.** Each of 16,000 connections sent most of a hello of 64 KiB, and the node held 2 GiB.

**Cause.** TLS held 130 KiB for each, for 30 s. The limit of 2 KiB before `AUTH` lies above TLS, and strangers could fill every place.

**Fix.** `bb1bb3a` and `d655d5a`. At most 2,048 connections may have sent 4 KiB without authenticating. Beyond that an old one is closed,
from the busiest address if possible.

A stranger who stays under 4 KiB still holds about 30 KiB for each connection, as on a plain port. That would be 2 GiB at 65,536
connections. Left to try: close the oldest stranger once there are some 16,000, without making accepting wait, and without closing an honest
crowd that waits at the turnstile.

**Cost.** See the review.

**Test.** `go test ./internal/gateway -run 'StrangersIn|SilentStrangers'`. The first was seen to fail without the limit, and the second
showed the fault of the first version. The first reproduction was run again with 14,000 connections, and the peak was 542 MiB. `-run
TerseStrangers` shows what is left, and is expected to fail.

**Review.** The first reader found that the first version made accepting wait, so that silent strangers kept an honest client out for over a
second (Y3). `d655d5a` mends that. The second read that commit, and noted one cost, which was not staged: an honest client that sends
kilobytes right behind its `AUTH` counts as such a stranger until the `AUTH` is parsed, and could be closed if over 2,048 do so at once.
