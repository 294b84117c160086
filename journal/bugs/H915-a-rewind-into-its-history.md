# H915. A rewind into its own history keeps the follower from starting again

**State:** fixed.

**Found by** a model that tested histories from outside, in a bucket. A directory does the same.

**How it showed.** `rewind --from HISTORY --out HISTORY/r` succeeds, and the running follower goes on. At its next start, perhaps weeks later, it says that
the place "is not empty, and is not a history", and exits. Nothing that was saved is lost, and `HoldfastHistoryStale` fires. Moving the backup away mends it.

**Cause.** The follower refuses any name beside `log` and `copies`, even where those two hold a sound history. Its message does not name the stray.

**Fix.** A directory that has a segment may hold other files. One that has none is still refused, and the message names the stray.

**Cost.** None.

**Test.** `TestARewindIntoItsHistoryDoesNotStopTheFollower` in `test/operations` has lost its mark.
