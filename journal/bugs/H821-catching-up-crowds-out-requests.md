# H821. A returning zone makes requests wait for seconds

**State:** partly fixed.

**How it showed.** In `full-rate-return`, the worst write p99 was 509 to 1,638 ms, and the p99 of all writes was over 100 ms for three seconds.

**Cause.** The window of a follower that catches up grows until its appends wait 60 ms. It sees the line and the disk, but not the processors that the entries take once they are acknowledged. Requests queued for those, and their clients ran out of connections.

**Fix.** While the hosts are short of processors, followers that no commit waits for get [half as much again as clients write](../busy-hosts.md#a-returning-zone). Catching up then takes up to twice as long as the absence.

**Left.** The first second, in which the nodes replay their own logs, and their clients all connect at once. [Two delays were tried](../failover-at-peak.md#a-returning-zone), and did not ship.

**Test.** `TestCatchingUpOnBusyHostsIsPacedByTheWrites` in `internal/sim`. `TestAReturningNodeLeavesItsClientsToOthersUntilItHasCaughtUp` there is marked. It shows only that clients are invited back during the work of catching up, since simulated work takes no time.

**What a user would see.** Writes take 100 to 300 ms for about a second.

**What it takes, and how often.** A zone's nodes start all at once, at the peak of the load, on processors that are nearly full.
