# A220. `XREAD BLOCK ... $` that is held through a fault misses later entries

**State:** fixed, from level 5.

**How it showed.** Two model testers paused a leader, or cut off the reader's node for 0.35 s. An `XADD` that was sent 250 ms after the `XREAD` was acknowledged, and the reader timed out with a null.

**Cause.** `$` was fixed when the first look ran, which was after the fault, and after the writes that had been held with it.

**Fix.** If that look has taken 30 ms, the reader's node asks the voters where their logs end. That needs no leader. Nothing beyond the latest log ([A263](A263-an-uncommitted-tail-moves-dollar.md)) of a trusted majority had been committed when the command arrived,
so the node looks again as of that index. Each replica remembers the last five seconds of additions to streams in memory, and so can tell what the last ID then was. No clock takes part.

A node that is cut off hears no majority. It gets the same messages whether the entry came just before the command or just after, so only a clock could tell the two apart. There the clocks are used only to refuse:
the reader gets `TRYAGAIN` if an entry that was passed over seems to have come more than 150 ms and three round trips after the command. A quiet stream causes no error.

**Rejected.** The first idea was for the look to say how long it had been held, and for the leader to go back by that long. A leader whose clock had stopped, as in a frozen virtual machine, would then return an entry that was acknowledged before the command.
To refuse every look that was held would have failed all readers in a failover, and their retries would have missed the same entries. Dates cannot be compared with explicit IDs.

**Limits.** The command begins when its node reads it, so a pause of that node before then still moves `$`. An entry that is added within the margins above may fall on either side.

**Cost.** A late look adds a question to each voter every 30 ms until a majority answers, and two more looks. A replica keeps up to 65,536 additions, of 40 bytes each, which a first look scans. Readers of a busy stream can get the new error when their node stalls or is cut off.

**Test.** `TestDollarIsFixedBeforeTheFailoverThatHoldsIt` and `TestAReaderThatWasCutOffIsToldOfAnEntryThatItMayHaveMissed` in `internal/sim` failed before the fix. `TestDollarNeverGivesAnEntryThatWasAcknowledgedBeforeIt`
checks the other side under random faults. Both testers' scripts pass: 20 readers of 20 got their entry in failovers, and 4 of 4 the error in cuts.
