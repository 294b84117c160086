# O1216. A hidden file in `log/` stops `verify`, `rewind` and the follower

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** With `log/.DS_Store`, all three failed with "not a directory".

**Cause.** Every name in `log/` was listed as a folder of segments.

**Fix.** Only names that are numbers count.

**Cost.** None.

**Test.** `TestAFollowerCopiesAgainWhatItsHistoryHasLost` in `test/operations` leaves such files in every folder.
