# K79. A burst that queues on the leader's disk makes it resign

**State:** open.

**How it showed.** In 3 of 100,000 simulated outages at `f93bfaf`, a burst of load queued for a second on a leader's own disk, and it resigned.

**Cause.** `appendsCongested` in `core/admission.go` sheds only when commits are late, and commits do not wait for the leader's disk if a majority of
the others are quicker. `guard/fitness.go` takes a queue of a second for a stall.

**Fix.** The leader should shed by its own disk's queue before that counts as a stall. One form of that was tried: shedding writes once over 512 KiB have waited 250 ms for the log.
It cured case 993 below, but the staged test still showed the bug, and so did one of 128 fresh draws. It was not kept. A follower's entries share that disk, and a leader cannot shed those.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run BurstOnASlowDisk` is marked as expected to fail, and shows the bug. It limits the rate of the leader's disk
alone, which the random outages do not.

Case 993 of `TestOutages` showed it too, from `25719f9` until that case was drawn anew again. With that case's load, lines and disks, 2 of 128 fresh draws fail,
against 5 of 128 at `ebed17e`. Of 204 fresh bursts on limited disks and lines with a buffer of 50 ms, none fails at either commit.

**Review.** There is no fix to review.

**What a user would see.** A leader hands over during a burst of writes.

**What it takes, and how often.** The burst is more than its disk can take, and other voters' disks keep up. It showed in 3 of 100,000 simulated outages.
