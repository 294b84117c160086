# K79. A burst that queues on the leader's disk makes it resign

**State:** open.

**How it showed.** In 3 of 100,000 simulated outages at `f93bfaf`, a burst of load queued for a second on a leader's own disk, and it resigned.

**Cause.** `appendsCongested` in `core/admission.go` sheds only when commits are late, and commits do not wait for the leader's disk if a majority of
the others are quicker. `guard/fitness.go` takes a queue of a second for a stall.

**Fix.** None has been tried. The leader should shed by its own disk's queue before that counts as a stall.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run BurstOnASlowDisk` is marked as expected to fail, and shows the bug. It limits the rate of the leader's disk
alone, which the random outages do not.

**Review.** There is no fix to review.
