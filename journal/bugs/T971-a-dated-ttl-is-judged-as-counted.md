# T971. The simulator judges a TTL as counted that became a date

**State:** fixed.

**Found by** the whole simulator at `81865224`: case 873 of `TestSchedulesFromOlderLevels` says that a key "was given a deadline 578.608µs early".

**Cause.** `setExpiring` takes a TTL for counted once any replica has reached level 6. Here the leader's own disk had stalled, so it had yet to learn of the level, and the key's entry carried no count.
The TTL rightly became a date. `PTTL` gives the least that is left of a date, which was 1 to 2 ms under what the check demands of a count. We found no sign that the key went early.

**Fix.** While some leader is below level 6, the check takes the TTL for either kind, as it already did for one that is set during the raise. It still sends `PTTL`, so no case is drawn anew. A model that audited the known bugs wrote the patch, and another read it.

**Test.** `go test ./internal/sim -run '^TestSchedulesFromOlderLevels$' -case 873` failed just before the change, and passed with it.
