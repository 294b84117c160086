# X53. Some scripts of the core fail when timing shifts

**State:** fixed.

**How it showed.** [Five scripts](../scripts-and-timing.md) failed in 32 draws of the seed and the heartbeat. On `4b7d17db`, with the seeds 1 to 32 alone, `members_census_outlived` failed at 2 and 25, and `route_patchy` at 8. The other three passed, but the heartbeat was not varied.

**Cause.** In the earlier draws the first printed another term. The second is [X46](X46-leader-resigns-before-the-relay.md).

**What was tried.** That page has what was done for the other scripts.

**Fix.** In the first script a replica with a stalled disk sometimes campaigns in vain, which uses up a term. The script no longer compares the numbers of the later terms.
We had guessed at a split vote, but letting only one candidate reach a majority changed nothing. The second script showed a real bug, which is fixed.

**Test.** Both pass with `-script-seed` from 1 to 40. The heartbeat was not varied.
