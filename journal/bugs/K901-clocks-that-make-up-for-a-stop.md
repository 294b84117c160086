# K901. A leader whose clocks stop, and then make that up, can end a TTL early

**State:** no fix is possible.

**Found by** reasoning about [K900](K900-a-fall-in-delay-confirms-a-fast-leader.md). It is as old as [the TTL clock](../ttl-clock.md), and was never released.

**How it shows.** Both clocks of a leader stand still for 200 ms. It takes a write with a TTL, and both then leap ahead by those 200 ms before a heartbeat has arrived. The key ends 189 ms early.
By reading, a rise in the delay towards the leader can hide a stop in the same way, for up to 33 times its length.

It takes a *monotonic* clock that makes up what it lost. A wall clock that is stepped after a freeze does no harm.

**Why no fix is possible.** Every node sees just what it would if the leader's process had been paused for 200 ms right after taking the write. To allow for it, a TTL would have to stand still in every pause of a busy leader,
and so be late without bound on a starved host. We did not build that.

**Test.** `TestALeaderWhoseClocksMakeUpForAStopShortensNoTTL` in `internal/core` is expected to fail. It also demands that the key is early by no more than the stop.

**What a user would see.** A relative TTL ends early, by up to the length of a stop of its leader's clocks.

**What it takes, and how often.** Both clocks of the leader stand still, it takes the write, and both then make up the loss before a heartbeat has shown it. No fix is possible.
