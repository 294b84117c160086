# P7. A group that needs a slow returning node commits nothing

**State:** open.

**How it showed.** A node returns after 320 MiB of writes, and two others die. With a fifth of its processor time it was level after 16 s, and every
write ended as `UNKNOWN` until then. With the race detector it took about 40 s. No write was lost. The trace of this is also known as R6.

**Cause.** A follower acknowledges an entry only once it holds all before it. So a group that needs it waits for the whole backlog, which can take
longer than the 10 s of promise 5. It is no livelock: the node gains steadily.

**Fix.** `00c8fe8` took away the detector's page faults, which were half of its time, but that cures nothing for a real node. A cure for any backlog
would let the node hold new entries durably before it has the old ones. It could then count for a commit only if elections and recovery knew of the
gap in its log. That has not been tried.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run SlowReturningNode` is marked as expected to fail, and shows the bug. It then lets the node catch up, and
checks every answer and write. With the race detector in the nodes, `TestAbsences` in `test/promises` shows it on real processes. Only missed limits
on time are marked there, and the final reads still judge every write.

**Review.** There is no fix to review.
