# N233. A node outside a group with no majority leaves its first writes in doubt

**State:** partly fixed. For slow links an attempt failed. For a member that went a moment ago, no fix is possible.

**How it showed.** [O41](O41-outsider-never-refuses.md) lists it among its costs, and the guarantees admit it. Three attempts to stage it, with a spare beside five simulated voters, did not show it.

**Cause.** Such a node learns that a member is silent only by sending it a request, and an attempt that is never answered may yet be applied.

A write did first ping the members that had been quiet, but went to one of them after 60 ms if none had answered. So it shows only if all members are gone or the links are slow, which the first stagings lacked.

**Fix.** A write goes to a member that has not answered only if the round trip to it has been over a heartbeat, or was never measured.

**The attempt that failed.** [A patch](../spikes/outsiders-always-ping-first.patch) always waits for the ping. It cures the marked test, and in the simulator it failed no more writes in failovers, which we had expected it to.
But with no fault, a write after a quiet spell took 801 ms in place of 580 on links of 100 ms, and 1,751 in place of 1,340 at 250 ms. At 20 ms it cost nothing, and at 200 ms it happened to be quicker.
That is every sparse writer's price, to turn a true `UNKNOWN` into a refusal while a group is down, so we did not keep it.

**Why no fix is possible for the rest.** However lately a member has answered, it may go before the write reaches it. The node cannot tell that from a member that passed the write on and then went, so `UNKNOWN` is the only true reply.

**Cost.** If all links turn slow during a quiet spell, the next write waits for a ping.

**Test.** `TestAnOutsiderSendsNoWriteToANearMemberThatAnswersNoPing` in `internal/core` fails without the fix. `TestAnOutsiderRefusesItsFirstWriteOnSlowLinks` is expected to fail. Neither was staged on real processes.

**What a user would see.** The first few writes get `UNKNOWN` after nearly 3 s, where a voter refuses them at once.

**What it takes, and how often.** The node has no replica of the group, and no heartbeats from the members that are gone. They are over 15 ms away, or went in the last 400 ms.
