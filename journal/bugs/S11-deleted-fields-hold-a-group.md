# S11. One transaction holds a group for seconds

**State:** partly fixed.

**How it showed.** Just after 200,000 fields of a hash were deleted, a transaction that listed it 3,000 times stopped its group for 6 s. [G8](G8-deleted-fields.md) is the same bug.

**Cause.** Every scan stepped over every deleted key. The meter cannot charge for those, since replicas drop them at different times.

**Fix.** A scan notes long runs of deleted keys in memory, and later scans jump over them (`8c12e12`). A write splits its run, and a deletion joins the parts again (`5bd1c04`). Neither needs a level.

**Second fix, for reads.** The first pass is unmetered: about 40 ms for 200,000 keys. A read now gives up 4 ms after it has met a long run, and goes behind the group's other work.
What it has passed is noted, so each run gets further. After 500 runs it gets `TRYAGAIN`, and the client's next try goes on from there. A scan that overflows the notes does not give up, since it could never end.
A scan also jumps when it meets a noted run in the middle of a longer one, which it used to pass key by key.

One real node listed a hash just after 600,000 of its fields were deleted, on two cores of a busy machine. In three alternate runs, the slowest `GET` beside that took 98, 185 and 154 ms before, and 21, 48 and 42 ms after.
The listing took 103, 191 and 159 ms before, and 172, 278 and 178 ms after. What still holds a `GET` was not traced. Deletions that are not yet in Pebble are sorted a piece at a time, which the 4 ms cannot interrupt.

**What is left.** A listing in the log cannot give up, since every replica must do alike. That is one in a script or a transaction that may write. These ways to bound it were considered, and none was built:

| Option | Why not |
| --- | --- |
| Count deletions in the record, and move to a new generation | The move must be spread over many entries, with reads, cursors and moves of slots that span both generations. |
| Store every large hash as a tree, which never scans | It would end the bug for new hashes, but `HGET` of a large one would take about 26,000 units and not about 9,000. |
| Let each deletion pay for a few steps of a scan | In random order, runs grow long only during the last thirtieth of the deletions, which would have to pay for all. |
| Look at the neighbours of each deleted key | A seek in every level for each deletion, from the disk if it is cold. The store cannot tell a hash from a sorted set, so `ZREM` would pay too. A restart forgets it. |
| Stop at a horizon, as [a move](S405-a-move-passes-deleted-keys.md) now does | A parcel may end anywhere, and a listing may not. |
| Compact the range | See [G8](G8-deleted-fields.md). It does nothing for a listing that follows at once. |

**Cost.** Up to 16,384 runs in memory for each group, and a search among them for each write.

**Test.** `go test ./internal/storage -run TestDeletedKeysAreNotPassed` counts comparisons of keys, and was seen to fail without either commit. It marks the first pass of a scan that may not give up as expected to fail.
`TestAScanInAHurry` and its neighbours, and `TestAReadThatGivesUp` in `internal/core`, cover the second fix. The simulator's cold stores give up a quarter of their reads' scans.
The first reproduction was run again before `5bd1c04`, and the group answered at once.

**Review, by models.** One reviewer held scans against a model (`42028b0`), and found no difference. A second found that a set made the store forget the whole run around it, so that writes between the scans
brought the cost back, and wrote `5bd1c04`. The model agrees with that too.
A third ran 6,000 rounds against another model, with the empty key, keys that differ by a final zero byte, range deletes, flushes and scans without an end. No live key was ever inside a run, and no scan differed.

**What a user would see.** A script or transaction that may write, and is the first to list a hash after a mass deletion of its fields, holds its group for longer than the bound on work. Reads do not.

**What it takes, and how often.** It takes about 40 ms for each 200,000 deleted fields, once on each replica, until they are compacted away.
