# L8. A line that is far too narrow, behind a deep buffer, leaves writes in doubt or starves them

**State:** partly fixed.

**How it showed.** With five simulated nodes, room for 30% of the load, a buffer of 500 ms and clients that retry at once, a write ended as `UNKNOWN`
or too few were served, in 6 of 96 cases.

**Cause.** There were four.

1. The pacer called a growing queue level when two rounds agreed by chance, and put off its cut.
2. It counted cuts that had worked as vain. At three it accepted its own queue as the path's delay, and flooded the line.
3. A relay that had just been chosen passed for a shallow buffer, which lifted the rate.
4. Reads that waited for a commit all ran when it came, and their replies held up the next appends.

**Fix.** `13ed540` corrects the first three, and sheds a read whose link is congested when its reply is ready. None of 96 fresh cases then failed,
against 5 without it.

**What is left.** With room for 30% of the load behind 500 ms, a few writes still end as `UNKNOWN`. Of 90 fresh cases with that room
(`go test ./internal/sim -run TestLinesTooNarrowForTheLoad -first 303 -cases 450 -shards 5`), 2 fail at 4b403ca (563 and 743; the first was confirmed at 3f89889) and 2 at level 4, all with that buffer. With the deadline of 2.85 s that 3f89889 had, 1 fails at level 4,
and without the fix of L18, 2. One cause was a [late first cut](../full-lines.md#the-first-cut-behind-a-deep-buffer), which is fixed. Case 53 of that test showed it, and passes without its mark since [the loans](../full-lines.md).
With room for a fifth of the load the bug is plain, and was traced. Every sender is at its least rate, but acknowledgements, heartbeats and refusals are not paced, and take about half of the line. So the buffer needs over a second to drain,
and a write that crosses it three times misses its deadline. `go test ./internal/sim -v -run FarTooNarrowLeavesNoWrite` shows that, and is marked. Such a line behind a buffer of 5 ms leaves a few in doubt too.

**Cost.** On a congested link a read may be run and then refused. Someone else's queue may take one more cut to be accepted.

**Test.** `go test ./internal/sim -v -run DeepBufferLeaves` has cases 218 and 398. Both were seen to fail without the fix, and so was the first
reproduction, case 38 of `TestLinesTooNarrowForTheLoad`. A change of timing draws these cases anew, and no test pins each of the four rules by itself.

With room for just the load, 30% loss and that buffer, 2 of 30 cases leave one to four requests in doubt, both at `b000eee8` and at `59461009` (`-run TestLinesTooNarrowForTheLoad -first 11 -cases 450 -shards 15`).
Which cases they are changes with any change of a packet's size. The test marks up to five such requests on those lines alone.

**Review.** Nobody else has tried to break it yet.

**What a user would see.** A few writes end as `UNKNOWN` during an overload.

**What it takes, and how often.** The lines can carry at most 30% of the load, or are too narrow, lossy and deeply buffered. At 20%, it showed in about half of the simulated cases on 15 nodes.
