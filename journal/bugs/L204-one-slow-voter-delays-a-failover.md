# L204. One voter behind very slow links adds a second to a failover

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Four voters were 285 ms apart, and the fifth a second from all. When the leader died, its successor led after 2.8 s, and most writes to the majority ended as `UNKNOWN`. With the fifth cut off, it took 1.7 s and none failed.

**Cause.** A candidate leaves a round to each member whose last state still names the leader, and the slow voter's state was seconds old. The length of that round was the slowest round trip of any member. So were a campaign's patience and the pause after it.

**Fix.** `Election.takesPart` leaves a `Late` member out of all four, whenever the others could elect this replica. A member to which the lead is being handed keeps its turn.

Timing by the quickest quorum alone was considered. It would also pass over a sound voter in a more distant zone, so that members would no longer agree on who goes first.
The leader's admission of writes and its clock still allow for the slowest member. That only makes them more patient, and no harm from it has been shown.

**Cost.** A slow voter may now campaign at the same time as a quick one, as one that is out of that one's reach always could.

**Test.** `TestOneSlowVoterDoesNotDelayAFailover` in `internal/sim` failed in 8 of 8 cases without the fix. In the tester's script the successor now leads after 1.7 s, and no write fails.
