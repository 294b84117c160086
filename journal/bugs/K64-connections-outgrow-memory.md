# K64. Connections can hold a gigabyte beyond a node's budgets

**State:** fixed.

**How it showed.** The journal on connections admitted it. A node aims to need under 1 GB, but its 65,536 connections may hold 1 GiB between them
while both of the gateway's budgets are spent. No node was seen to die of it. The journal on memory also says that the log is not bounded when several
groups lag. By reading, `replica.Pool` now bounds that over all groups, and it was not staged again.

**Cause.** Each connection may hold 8 KiB of commands and 8 KiB of replies without drawing on a budget, so that greedy connections cannot starve it.
Nothing bounds the sum but the number of connections.

**Fix.** `ac4bf5f` adds up what connections hold of their allowances beyond 1 KiB each. Whatever exceeds 64 MiB draws on the budget, and is timed as any other holding
is. A full port can now hold 256 MiB beyond the two budgets, in place of 1 GiB.

**Second fix.** No budget covered the buffers of TLS, which grow to twice the longest record. A connection that runs out of input now replaces those of over 2 KiB. Package `tls` has no call for that, so the gateway finds two private fields by name and type,
and a test fails if a release of Go changes them. A client could still hold a buffer by stopping within a record, so at most 4,096 may do that for over a second. A full port of idle clients comes to 0.6 GiB in place of 2.3, by extrapolation from 500.
We looked again for a way through the public API of Go 1.26, and found none. A `tls.Conn` must buffer a whole record before it can check it, never shrinks that buffer, and cannot be rebuilt from its state. A server cannot ask for shorter records.
So even if we fed it exact amounts, 65,536 clients that had each sent one record of 16 KiB would hold 1 GiB in those buffers alone. What is left is to close such clients, or to take the keys from `KeyLogWriter` and write our own record layer, and both are worse.
A limit on connections that follows the machine's memory was rejected, since it would turn away clients that fit today.

**Cost.** Only when over 9,000 connections use their whole allowance at once: a command of over 1 KiB may then wait for memory, and a transaction of that size is timed as a large one. Holding
over 1 KiB now touches shared counters. Under TLS, a request of over about 1 KiB allocates its buffer anew. That was not timed.

**Test.** `go test ./internal/gateway -run 'Allowances|ASpentBudget'`. `TestTheConnectionsAllowancesFit` is the first reproduction, and failed before the fix. `-run IdleTLSClients` failed without the second fix, with
`a port that is full of idle clients would hold 2325 MiB`, and `TestOnlySoManyTLSClientsMayStopWithinALongRecord` with `0 connections were closed`. Both passed 10 times under the race detector, and the first 30 times without. The second fix was not measured on a real node. Before it, on a real node, 8,000 clients that connected at once and each set 4 KB were all served, with and without TLS and a password, as quickly as at `f3c4fdb`. So were 14,000 with a password.

**Review, by a model.** A reader who did not write it followed the accounts, and found no harm beyond the cost above. Nothing new was staged.
