# N224. A slot with many large values that change often may not move

**State:** partly fixed.

**How it showed.** [M210](M210-a-hot-value-is-sent-for-each-change.md) lists it among its costs. A unit test shows the cause.

**Cause.** Each change sends its whole value again, and a parcel has room for only four large ones beyond its budget.

A move was released only after a parcel that had every change.

**Fix.** From level 5, a parcel that has the journal's end in sight says how many bytes it leaves behind. If none has been whole for three seconds, parcels go one at a time, and the slots are released once that backlog would take under a second at their pace.
The steps after a release already allowed for any number of parcels. In the simulator, 10 values of 300 KB that each changed 20 times a second moved in 7 to 9 s, with no request over 0.8 s. Before, such moves aborted after a minute.

**What is left.** A small change still sends its whole value. So a move aborts if the busy values take over a second to send, and one busy value that takes seconds by itself fails requests: one of 1 MB on lines of 5 Mbit/s failed 56 of 966, and 39 of 1,548 before.

**Left to try.** List the change itself in the journal, with the version that it applies to. The target may be ahead of the journal, and would pass over a change to another version.
It was not built. The journal would have to read each old value, which in a rehearsed write may not be in memory, and the target would rewrite the value for each change.

**Cost.** A parcel near the journal's end reads the values that it leaves behind, up to 32 MiB of them. One marginal case got worse with M211's pieces: four values of 300 KB that all change every 2 s, on lines of 5 Mbit/s, now abort the move. Before, it ended after 20 s with a pause of 2.2 s. At 3 s between changes it ends in 9 s.

**Test.** `TestManyLargeValuesMoveWhileTheyAllKeepChanging` in `internal/sim` failed without the fix with "the move has not ended". It is deterministic. `TestOneMigrationBatchCatchesUpWithSmallChangesToManyLargeValues` in `internal/kv` shows what is left, and is expected to fail.

**What a user would see.** `move-slots` aborts, since the slots change faster than they are sent. Or requests fail near the end of a move.

**What it takes, and how often.** Large values of those slots keep being touched, and take over a second to send, as one of 1 MB does on lines of 5 Mbit/s. Before `finalize`, less is enough.
