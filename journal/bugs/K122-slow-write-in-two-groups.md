# K122. Costly or paced writes end in doubt when one node leads both ends of their slot's move

**State:** fixed.

**How it showed.** A model found it by reading, and staged it. With no fault, 16 of 74 costly writes got `UNKNOWN` during a move. No release had it.

**Cause.** A node's slow queue knew a request by its origin, ticket and term, and two groups often have the same term. So a write that followed its slot was taken for a repeat of the one that still waited at the source.
The target then held it to be under way, and joined every later copy to it, for as long as that term lasted.

**Fix.** The queue's key has the group.

**Cost.** None.

**Test.** `go test ./internal/core -run SlowQueuesOfTwoGroups`

**Review.** The model that found it fixed it. Nobody else has read the fix.
