# T15. A test's backlog went round its narrow lines, inside a zone

**State:** fixed. The fault was the test's, and nothing was lost.

**How it showed.** `TestAbsences/absence-rewrites` failed with "no snapshot was sent" in five runs of five, at `9e828116` and after. The returning node lacked 100 MB behind lines of 20 Mbit/s, yet commits resumed within 3 s.

**Wrong guesses.** That a restarted node's traffic bypassed the proxy, that the backlog was compressed, or that the node was counted without its entries.

**Cause.** The proxy limits only the lines between zones. The absent node was n4, which shares a zone with n1, and n1 stayed up. Counters in the proxy gave these totals for the 16 s after the return, in one run each:

| Absent node | From n0 | From n1 | Snapshots |
| --- | --- | --- | --- |
| n4, in n1's zone | 11 MB, at no more than 2.5 MB/s | 102 MB, of which 58 by the first look, after a second | None |
| n2, alone in its zone | 11 MB, at 2.5 MB/s | 11 MB, at 2.5 MB/s | Two, in the fifth second |

So the whole backlog crossed the proxy, and a snapshot was rightly not sent. Why the test passed once, at `8ac6142`, was not traced. It would if n0 kept to its narrow direct link for long enough.

**Fix.** Keep n2 away instead, and fail if the absent node shares a zone. The rates, writes, times, seed and checks stay. The other schedules with narrow lines narrow only those between zones, as they mean to.
