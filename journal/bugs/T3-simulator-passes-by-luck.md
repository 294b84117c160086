# T3. The simulator's sweeps pass by luck, and any change of timing draws again

**State:** partly fixed.

**How it showed.** At `f3c4fdb` the cases that CI runs passed, but fresh ones failed: 2 of 9,750 schedules, 14 of 100,000 outages, and 1 of 60,000
gray graphs. A case's number names a run only for one version of the code. With one microsecond added to the heartbeat, six cases that had failed all
passed.

**Cause.** The tests are right, and the system is at fault: it breaks promise 5 in rare cases. Seven in ten of those were requests that were shed for
a line that had room.

**Fix.** `a448aaa` cured most of that shedding; see [L1](L1-line-with-room-taken-for-full.md). With it, `8b6bcb3` and `73de006`, one of 1,000 fresh
schedules failed a stricter check of promise 5, against 3 of 300 before. The rest are open bugs, such as [L2](L2-gray-leader-sheds-and-stays.md),
[L7](L7-late-fall-misses-the-deadline.md), [K79](K79-burst-on-the-leaders-disk.md) and [K85](K85-leader-fails-by-degrees.md). So a change of timing
can still make a sweep fail. Such a case must be traced, and a cure judged by fresh cases: one that passes after a change is no evidence.

One such case came up while the fixes were being merged. At `4ecd0e5`, case 4018 of `TestSchedules` left a write `UNKNOWN`. The majority's delay had jumped to 290 ms under large writes, and its two
followers then took almost no entries for seconds. That looks like what is left of L1, but the pacer was not traced. Later fixes for other bugs drew the case anew, which is no cure.

**Cost.** That of L1.

**Test.** No test can show this by itself. Each of those bugs has its own, and the fixes for L2 and L3 have staged tests that do not depend on a lucky
draw. `go test ./internal/sim -timeout 0 -run '^TestSchedules$' -first 3000 -cases 7000` measures the rate, and was not run again after the fixes.

**Review.** Nobody else has tried to break it yet.

**What a user would see.** Nothing. A developer may see a sweep of the simulator fail after a change of timing.

**What it takes, and how often.** The new timing happens to produce a case of an open availability bug.
