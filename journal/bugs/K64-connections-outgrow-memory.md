# K64. Connections can hold a gigabyte beyond a node's budgets

**State:** open.

**How it showed.** The journal on connections admitted it. A node aims to need under 1 GB, but its 65,536 connections may hold 1 GiB between them
while both of the gateway's budgets are spent. No node was seen to die of it. The journal on memory also says that the log is not bounded when several
groups lag. By reading, `replica.Pool` now bounds that over all groups, and it was not staged again.

**Cause.** Each connection may hold 8 KiB of commands and 8 KiB of replies without drawing on a budget, so that greedy connections cannot starve it.
Nothing bounds the sum but the number of connections.

**Fix.** None has been tried. The allowance could shrink as connections multiply, or the default limit on connections could follow the machine's
memory.

**Cost.** None yet.

**Test.** `go test ./internal/gateway -v -run AllowancesFit` is marked as expected to fail, and shows the bug. It takes the allowances from the
gateway's own accounts, and opens no connection.

**Review.** There is no fix to review.
