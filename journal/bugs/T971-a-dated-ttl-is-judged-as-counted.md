# T971. The simulator judges a TTL as counted that became a date

**State:** open.

**Found by** the whole simulator at `81865224`: case 873 of `TestSchedulesFromOlderLevels` says that a key "was given a deadline 578.608µs early".

**Cause.** `setExpiring` takes a TTL for counted once any replica has reached level 6. Here the leader's own disk had stalled, so it had yet to learn of the level, and the key's entry carried no count.
The TTL rightly became a date. `PTTL` gives the least that is left of a date, which was 1 to 2 ms under what the check demands of a count. We found no sign that the key went early.

**Why it is open.** The check should ask the leader's level. That changes a command in some simulated runs, and so draws their cases anew.

**Test.** None is marked. `go test ./internal/sim -run '^TestSchedulesFromOlderLevels$' -case 873` shows it, until the timing changes.
