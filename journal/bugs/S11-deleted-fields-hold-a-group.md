# S11. One transaction holds a group for seconds

**State:** partly fixed.

**How it showed.** Just after 200,000 fields of a hash were deleted, a transaction that listed it 3,000 times stopped its group for 6 s. [G8](G8-deleted-fields.md) is the same bug.

**Cause.** Every scan stepped over every deleted key. The meter cannot charge for those, since replicas drop them at different times.

**Fix.** A scan notes long runs of deleted keys in memory, and later scans jump over them (`8c12e12`). A write splits its run, and a deletion joins the parts again (`5bd1c04`). Neither needs a level.

The first pass is still unmetered: about 40 ms for 200,000 keys. To bound it, a collection would have to count its deletions in its record, and move to a new generation when they are many. That needs a level, and it is not simple:
the move copies every live member, so it would itself have to be spread over many entries, with reads and `HSCAN` cursors that span both generations. It has not been tried.

**Cost.** Up to 16,384 runs in memory for each group, and a search among them for each write.

**Test.** `go test ./internal/storage -run TestDeletedKeysAreNotPassed` counts comparisons of keys, and was seen to fail without either commit. It marks the first pass as expected to fail.
The first reproduction was run again before `5bd1c04`, and the group answered at once.

**Review, by models.** One reviewer held scans against a model (`42028b0`), and found no difference. A second found that a set made the store forget the whole run around it, so that writes between the scans
brought the cost back, and wrote `5bd1c04`. The model agrees with that too.
A third ran 6,000 rounds against another model, with the empty key, keys that differ by a final zero byte, range deletes, flushes and scans without an end. No live key was ever inside a run, and no scan differed.
