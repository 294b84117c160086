# N204. A failed `keep` at a member of 3f89889 can overrule one that said "done"

**State:** open.

**How it showed.** The review of [O6](O6-failed-keep-overrules.md) found it by reading. It was never run with the older program.

**Cause.** That program takes an order alone. If the leader's term has not changed since the last verdict, its order has the same rank as the leader's, and an index decides between them.

**What was tried.** Nothing was tried, beyond O6's refusal of `keep` while such a member runs.

**Left to try.** End the links of level 3, as for [X7](X7-an-old-leader-removes-a-voter.md).

**Test.** None.
