# N234. On full disks, the repeat of an applied `ONCE` gets `OOM`

**State:** fixed.

**How it showed.** A model tester saw it on real processes of `9e828116`, in two runs of two. `ONCE id INCR k` answered 1, its repeat answered `OOM`, and the key held 1.

**Cause.** The leader refused for space before the log was asked, and only the log looked up an ID.

**Fix.** Wherever the leader refuses a write for space, its state machine first looks up any client's ID, outside the log. That includes the parts of a pipeline's batch.

**Cost.** The refusal of a `ONCE` waits for the state machine.

**Test.** `TestTheRepeatOfAWriteGetsItsFirstReplyOnFullDisks` in `internal/core` used to be expected to fail.
