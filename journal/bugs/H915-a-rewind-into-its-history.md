# H915. A rewind into its own history keeps the follower from starting again

**State:** open.

**Found by** a model that tested histories from outside, in a bucket. A directory does the same.

**How it showed.** `rewind --from HISTORY --out HISTORY/r` succeeds, and the running follower goes on. At its next start, perhaps weeks later, it says that
the place "is not empty, and is not a history", and exits. Nothing that was saved is lost, and `HoldfastHistoryStale` fires. Moving the backup away mends it.

**Cause.** The follower refuses any name beside `log` and `copies`, even where those two hold a sound history. Its message does not name the stray.

**Test.** `TestARewindIntoItsHistoryDoesNotStopTheFollower` in `test/operations` is marked.

**What a user would see.** `backup --follow` refuses to start again, and says that its directory is not a history.

**What it takes, and how often.** A rewind, a backup or any other file was put inside the history. Move it away.
