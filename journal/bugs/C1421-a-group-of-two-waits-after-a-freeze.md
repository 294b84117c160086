# C1421. A group of two voters waited for `vouch` after a freeze and a power cut

**State:** open.

**Found by** the simulator, in one case at `8228e848`, as [fair-shares](../fair-shares.md) tells.

**How it shows.** The leader had been frozen for twenty minutes and then lost power, and could not compare its last entries. The group waited for an operator. Later changes of timing made the case pass.

**Cause.** The wait is in `guard/freeze.go`, and resembles [C710](C710-a-freeze-during-a-promotion.md). It was not traced.

**What to try.** Replay that case at that commit, and stage what its trace shows.

**Test.** None, since it has not been staged.
