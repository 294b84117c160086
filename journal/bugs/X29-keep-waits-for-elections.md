# X29. `keep` can wait for many elections

**State:** partly fixed.

**How it showed.** [Verdicts](../verdicts.md) notes the first, which was not staged. [A review of the code](../code-review.md) saw the second.

**Cause.** In the first, members hold a promise of a later term than the leader's. In the second, the kept copy hands over for its disk, and the rejected ones hand back.

**Fix.** A kept copy does not hand over for a full disk while others wait to be rebuilt from it, and no sound voter could take over. That took 14 elections down to two at most.
Judging that only once it led left nine, since it handed over in its first tick.

**Left to try.** A leader could move past a stored promise's term at once. That form has no test, since the simulator has no accepted loss.

**Test.** `TestAKeptCopyOnAFullDiskCostsFewElections` in `internal/core`.
