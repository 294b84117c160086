# L8. A line that is far too narrow, behind a deep buffer, leaves writes in doubt or starves them

**State:** fixed.

**How it showed.** With five simulated nodes, room for 30% of the load, a buffer of 500 ms and clients that retry at once, a write ended as `UNKNOWN`
or too few were served, in 6 of 96 cases.

**Cause.** There were four.

1. The pacer called a growing queue level when two rounds agreed by chance, and put off its cut.
2. It counted cuts that had worked as vain. At three it accepted its own queue as the path's delay, and flooded the line.
3. A relay that had just been chosen passed for a shallow buffer, which lifted the rate.
4. Reads that waited for a commit all ran when it came, and their replies held up the next appends.

**Fix.** `13ed540` corrects the first three, and sheds a read whose link is congested when its reply is ready. None of 96 fresh cases then failed,
against 5 without it.

**Cost.** On a congested link a read may be run and then refused. Someone else's queue may take one more cut to be accepted.

**Test.** `go test ./internal/sim -v -run DeepBufferLeaves` has cases 218 and 398. Both were seen to fail without the fix, and so was the first
reproduction, case 38 of `TestLinesTooNarrowForTheLoad`. A change of timing draws these cases anew, and no test pins each of the four rules by itself.

**Review.** Nobody else has tried to break it yet.
