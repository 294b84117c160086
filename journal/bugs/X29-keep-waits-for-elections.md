# X29. `keep` can wait for many elections

**State:** fixed.

**How it showed.** [Verdicts](../verdicts.md) notes the first. [A review of the code](../code-review.md) saw the second.

**Cause.** In the first, members hold a promise of a later term than the leader's. In the second, the kept copy hands over for its disk, and the rejected ones hand back.

**Fix.** A kept copy does not hand over for a full disk while others wait to be rebuilt from it, and no sound voter could take over. That took 14 elections down to two at most.
Judging that only once it led left nine, since it handed over in its first tick.

A replica now campaigns only above the latest term that it knows a member to have promised, and a leader below that term resigns (`passLaterPromises`). That costs an election for each leader that learns of the promise.

**Test.** `TestAKeptCopyOnAFullDiskCostsFewElections` and `TestAnOrderIsTakenAfterTheTermsHaveGoneBack` in `internal/core`. Without its fix the second failed with `with later promises on [3 4 5]: the group has not agreed on the verdict`.
It writes the later promises to the simulated disks, and stages no accepted loss.
