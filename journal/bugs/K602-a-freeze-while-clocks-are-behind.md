# K602. Below level 6, a freeze while all the wall clocks are behind shortens TTLs

**State:** fixed.

**How it showed.** Case 166 of `TestWallClocksThatJumpTogether` gave a key 191 ms too little, in a group of level 3. By reading, 0.4.0 has the same fault. It was not run there.

**Cause.** While the wall clocks are behind, a TTL begins by the steady times, with a second to spare. A freeze puts a node's steady time back. A majority would correct that, but not once the node has heard a peer claim a time that it could not prove.
So one node stayed 1.8 s behind. With another that had just thawed and two that had rebooted, it made a majority of seven.

**Fix.** A node whose wall clock is behind now takes the furthest time that a voter proves, if that is over a second ahead. One whose wall clock is ahead already did.

**Cost.** None was seen. While the wall clock is behind, a later steady time can only lengthen TTLs.

**Test.** Without the fix, `TestAFreezeWhileTheClocksAreBehindShortensNoTTL` in `internal/core` failed with `the key's TTL is 242.8ms short`.
