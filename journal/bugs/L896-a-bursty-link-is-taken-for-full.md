# L896. A link that loses nearly half of its packets in bursts is taken for a full one

**State:** open.

**How it shows.** With seed 82 of the links' own model, the last message arrives in the ninth second, where eight are allowed. Nothing is lost. `f3960ea8` does the same.

**Cause.** The link loses 46% in bursts, and its rate is cut as if the line were full. We have not traced why.

**Test.** `HOLDFAST_FULL=1 go test ./internal/link -run TestEveryMessageArrivesIntactAndOnce`. It is not marked, so **`.ci/run full` fails on it.**
