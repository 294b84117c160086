# O1213. Five seconds without its volume end a history, and nothing says so

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** The volume was unmounted and mounted again under a follower. No later time could be restored, while the metric said 1.6 s and the follower gave no warning.

**Cause.** Saving a segment made every missing folder above it, so some segments landed under the mount point. And the follower never looked at what it had stored.

**Fix.** A history's folders are made only at the start, so the follower waits for its volume and loses nothing. At its start and once a minute it also lists the copies and segments that the present needs. A group that lacks one gets a warning and a new copy, and the age goes back to that of the lost copy. [The design](../a-follower-that-recovers.md) has the options.

**What is left.** The age is too low for up to a minute after a file is deleted. Damage inside a file still shows only in `verify`.

**Cost.** Each minute, one listing for every 1,000 segments since the oldest current copy. That is 88 at most.

**Test.** `TestAHistoryOutlastsTheAbsenceOfItsVolume` and `TestAFollowerCopiesAgainWhatItsHistoryHasLost` in `test/operations`.
