# C710. After a freeze during a promotion, a group waits for an operator

**State:** open.

**Found by** case 4969 of `TestSchedules`, once the fix of [F710](F710-a-second-freeze-is-hidden.md) had changed its course. The staged test needs no second freeze.

**How it shows.** A group of two voters was promoting a learner when one voter died, and the leader's and the learner's machines were frozen for two minutes. Afterwards the group has no leader, and says that only the learner holds its last entries. `holdfast vouch` ends the wait, as the status says, and nothing is lost.

**Cause.** A leader that thaws drops its seal, and cuts the uncommitted entries that it may have made twice ([C601](C601-a-restored-leader-forks-its-log.md)). The learner keeps its copies. So the learner has the longest log, which the fix of [C211](C211-only-the-learner-holds-the-last-entries.md) was meant to rule out. A unanimous election needs its vote, which it refuses, and it cannot stand itself.

**Left to try.** A learner's entries beyond its own promotion count for no commit until that promotion is committed, so it may be safe for it to vote without them. That needs the Spin model first.

**Test.** `TestAFreezeDuringAPromotionNeedsNoOperator`, which is marked.

**What a user would see.** A group has no leader, and asks for `holdfast vouch`.

**What it takes, and how often.** A leader's machine is frozen while it promotes a learner, and too few other voters have seals.
