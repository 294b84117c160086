# N234. On full disks, the repeat of an applied `ONCE` gets `OOM`

**State:** fixed.

**How it showed.** A model tester saw it on real processes of `9e828116`, in two runs of two. `ONCE id INCR k` answered 1, its repeat answered `OOM`, and the key held 1.

**Cause.** The leader refused for space before the log was asked, and only the log looked up an ID.

**Fix.** Wherever the leader refuses a write for space, its state machine first looks up any client's ID, outside the log. That includes the parts of a pipeline's batch. The lookup ends at a read or a deletion, which full disks
still serve, so the client's node sends a `ONCE` that follows one again, at the head of a new batch.

**Cost.** The refusal of a `ONCE` waits for the state machine. On full disks, a pipeline takes a round trip for each turn from a read to a `ONCE`.

**Test.** `TestTheRepeatOfAWriteGetsItsFirstReplyOnFullDisks` in `internal/core` used to be expected to fail. `TestAPipelineOnFullDisksGetsTheRepliesOfItsRepeats` in `internal/gateway/session` covers batches.
