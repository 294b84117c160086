# K1050. A pipeline with an expired request ID makes sound replicas differ

**State:** fixed.

**Found by** a tester, which was a model, on real processes of 0.5.0. It takes no fault.

**How it showed.** A pipeline began with an expired `ONCE` ID, and a later command of it missed memory. A dispute opened in 14 of 15 groups. A second pipeline could split a group three ways, and it then answered nobody until `keep`.

**Cause.** A request was undone by copying the machine's state back, and that state holds a slice: the runs of dates that are ruled out. `shutOut` changed the slice in place, so the undo kept the shifted array and lost its last run.
Only replicas that had tried the entry from memory, and whose slice had spare room, lost it. A batch that was postponed as costly did the same, in 0.4.0 too.

**Fix.** `shutOut` works on a copy of the list. Five places had each their own list of what to put back, and all now use one `savepoint`, which covers the whole state. Reading them side by side gave four more faults:

- A round of notices that was postponed cleared `MayHaveNotices`, from a read that had found nothing because the meter had stopped. The leader then aged no notice until the next was written. The flag now changes only on success.
- A part of a batch that panicked in a prefetch left `isGuarded` set for the next request. An execution is now cleared whole, and not field by field.
- A script that added to a stream and then failed inside a transaction left the addition in the list that `XREAD $` goes by ([K1054](K1054-dollar-after-a-failed-script.md)).
- A step of a loan that failed kept the dates of the IDs that it had used. That is harmless and the same on every replica, so it stays so below level 7.

**Options.** An array in the place of the slice would share nothing by its type, but would triple the state, which is copied several times for each write. A test lists the fields that a copy shares instead.

**Cost.** A copy of at most 16 runs for each ID that is refused, and savepoints of some 300 bytes. We ran `BenchmarkApply` against 0.5.0 twelve times in turn, on a busy machine, with this and the other fixes of that day.
The median `GET` took 451 ns against 358, and `SET` with `EX` 915 against 834. The four other writes were within 5%, and nothing gained an allocation. Single runs varied by more than those differences.
The fix has no level. After a miss, replicas of 0.5.0 already differ among themselves. After a postponed batch they can all agree, which we had overlooked, and this release then differs from them ([K1121](K1121-a-postponed-pipeline-differs-from-the-last-release.md)).

**Recovery.** The sides differ only in those runs, and hold the same keys. We split three clusters of five real nodes of 0.5.0, two of them until a group answered nobody. We ran its `keep` with a node drawn at random, and then rolled to this fix. All copies agreed, with every write, and further such pipelines opened no dispute.

**Tests.** Those of `internal/kv/savepoint_test.go`. All failed without the fix, but for the one that lists the shared fields.
