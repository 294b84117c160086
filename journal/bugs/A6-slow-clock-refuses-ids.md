# A6. With two voters down and one slow clock, every `ONCE` is refused

**State:** fixed.

**How it showed.** Every `ONCE` gets `ERR request ID is dated over a minute ahead`, though the client's clock is right, and the Go client takes that
as final. Two voters are down, and one of the other three clocks is over a minute slow. It begins 33 minutes into the outage, or at once if those
three restart over a minute after the last entry. It was seen in the simulator and on real processes.

**Cause.** `kv/ids.go` judges "ahead" by the log's clock, which is the *earliest* that the time may be. In a bare majority that rests on the slowest
clock, or is carried on 3% slow, so it can lag without limit.

**Fix.** From level 3, "ahead" is judged by the latest that the time may be, which every entry carries (`3daf564`). That bound can fall, so the ID is
looked up first: one that has run keeps its reply. IDs still expire by the earliest. A group below level 3 keeps the bug until it is finalized.

**Cost.** It changes what an entry does. While the time is in doubt, an ID that is dated too far ahead is taken, and so is kept for longer.

**Test.** `go test ./internal/core ./internal/kv -run 'OneSlowClock|DoubtfulTimes'`. The first showed the bug before the fix, and the second fails with
either half of the fix taken out. The reproduction on real processes was run again, with its seals in memory, and every `ONCE` was applied.

**Review, by a model.** A second reader looked for an ID that runs twice or changes its reply now that the bound can fall, by reading alone, and found none.
With the fix taken out, the first test failed.
