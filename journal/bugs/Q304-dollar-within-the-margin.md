# Q304. On slow links, `XREAD ... $` passes over an entry that was sent a moment after it

**State:** open.

**How it showed.** A model tester's record, with links of up to 290 ms, had 2 of 21,888 reads that skipped an `XADD` which was sent 300 to 370 ms after them. They were not traced. The history is linearizable, since the two commands overlap.

**Cause.** A node learns where the log ends only from the voters, half a round trip after it asks. [A220](A220-dollar-misses-entries.md) refuses a read that passed over a clearly newer entry, but allows 150 ms and three round trips before it calls one so.

**What was tried.** [Q300](Q300-dollar-check-has-gaps.md) took the round trip from the quickest majority, and not the slowest voter. With no margin at all, every reader of a busy stream would be refused.

**Left to try.** One round trip should do for a node whose links to the voters are already up.

**Test.** `TestDollarOnSlowLinksMissesNoLaterEntry` in `internal/sim` is expected to fail.
