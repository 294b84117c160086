# N233. A node outside a group with no majority leaves its first writes in doubt

**State:** partly fixed.

**How it showed.** [O41](O41-outsider-never-refuses.md) lists it among its costs, and the guarantees admit it. Three attempts to stage it, with a spare beside five simulated voters, did not show it.

**Cause.** Such a node learns that a member is silent only by sending it a request, and an attempt that is never answered may yet be applied.

A write did first ping the members that had been quiet, but went to one of them after 60 ms if none had answered. So it shows only if all members are gone or the links are slow, which the first stagings lacked.

**Fix.** A write goes to a member that has not answered only if the round trip to it has been over a heartbeat, or was never measured.

**What is left.** On slow links a write has no round trip to spare for the ping, if it is to outlast a failover. A member that was heard in the last 400 ms is not pinged.

**Cost.** If all links turn slow during a quiet spell, the next write waits for a ping.

**Test.** `TestAnOutsiderSendsNoWriteToANearMemberThatAnswersNoPing` in `internal/core` fails without the fix. `TestAnOutsiderRefusesItsFirstWriteOnSlowLinks` is expected to fail. Neither was staged on real processes.
