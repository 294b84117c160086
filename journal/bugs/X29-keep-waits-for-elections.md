# X29. `keep` can wait for many elections

**State:** open.

**How it showed.** [Verdicts](../verdicts.md) notes the first, which was not staged. [A review of the code](../code-review.md) saw the second.

**Cause.** In the first, members hold a promise of a later term than the leader's. In the second, the kept copy hands over for its disk, and the rejected ones hand back.

**What was tried.** Nothing was tried.

**Left to try.** A leader could move past a stored promise's term at once. A kept copy could stay in office while only rejected ones could take over.

**Test.** `TestAKeptCopyOnAFullDiskCostsFewElections` in `internal/core` shows 14 elections, and is expected to fail.
