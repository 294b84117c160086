# A1007. `XREAD` from `$` misses an entry after a wait in its node

**State:** fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** The read waited 0.9 s for its user's rate, and an entry was added 0.55 s after it was sent. It timed out with a null, 12 times of 12. A pause of the reader's node did the same.

**Cause.** The margin of [A220](A220-dollar-misses-entries.md) counted from when the look reached the origin.

**Fix.** It counts from the command's arrival, which after a pause is the kernel's date. The reader then gets `TRYAGAIN` if an entry was passed over, and no error on a quiet stream.

**Rejected.** Letting such a read go ahead of its turn would give it the entry. But a loop of them would run up a debt that gets all of its user's commands refused.

**Cost.** A read that waits long behind earlier commands of its pipeline may now be refused too.

**Test.** `TestTheMarginOfDollarCountsFromTheCommandsArrival` in `internal/core` failed before the fix, and the tester's script passes.
