# K1424. A relative TTL outlives an outage of its group by that outage's length

**State:** open.

**Found by** a model that compared [the guarantees](../../docs/guarantees.md#expiry) with those of 0.4.0.

**How it shows.** A lock has 20 s left when all its group's machines lose power for a minute. It has about 20 s left afterwards. The manual says so, but 0.4.0 ended it on time.
Smaller delays remain from [K900](K900-a-fall-in-delay-confirms-a-fast-leader.md), where `PTTL` can overstate, and from [K902](K902-a-follower-that-was-away-counts-late.md), after a failover.

**Cause.** From level 6 a TTL [counts elapsed time](../ttl-clock.md), so that no wrong wall clock ends it early. Only a wall clock can measure a power cut, and one that has jumped looks the same.

**What to try.** Count the outage by the monotonic clock of any node that ran through it. A power cut of all nodes would remain. Nothing was tried.

**Test.** `TestALockEndsDuringAnOutageOfItsWholeGroup` in `internal/core` is expected to fail.
