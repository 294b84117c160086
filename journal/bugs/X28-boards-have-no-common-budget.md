# X28. Nothing bounds the sum of a node's boards of messages

**State:** open.

**How it showed.** [The page on messages](../messages.md) notes it. In the simulator, a node that leads 16 groups kept 121 MiB.

**Cause.** Each board trims itself, by its own size and its messages' age.

**What was tried.** Nothing was tried.

**Left to try.** Give a node's boards one budget. Subscribers that lag would then lose messages sooner, unless publishers are refused instead.

**Test.** `TestTheMessagesOfAllANodesGroupsShareOneBudget` in `internal/sim` is expected to fail.
