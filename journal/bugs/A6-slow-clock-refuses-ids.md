# A6. With two voters down and one slow clock, every `ONCE` is refused

**State:** open.

**How it showed.** Every `ONCE` gets `ERR request ID is dated over a minute ahead`, though the client's clock is right, and the Go client takes that
as final. Two voters are down, and one of the other three clocks is over a minute slow. It begins 33 minutes into the outage, or at once if those
three restart over a minute after the last entry. It was seen in the simulator and on real processes.

**Cause.** `kv/ids.go` judges "ahead" by the log's clock, which is the *earliest* that the time may be. In a bare majority that rests on the slowest
clock, or is carried on 3% slow, so it can lag without limit.

**Fix.** Judge "ahead" by the latest that the time may be, which every entry carries. That bound can fall, so look the ID up first: one that has run
must keep its reply. IDs still expire by the earliest. A trial of this passed the tests. It changes what an entry does, so it waits for level 3.

**Cost.** None yet. While the time is in doubt, that fix would keep an ID that is dated too far ahead for longer.

**Test.** `go test ./internal/core -v -run OneSlowClock` is marked as expected to fail, and shows the bug. It stages the restart.

**Review.** Nobody has tried to break the trial fix.
