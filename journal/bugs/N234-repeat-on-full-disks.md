# N234. On full disks, the repeat of an applied `ONCE` gets `OOM`

**State:** open.

**How it showed.** A model tester saw it on real processes of `9e828116`, in two runs of two. `ONCE id INCR k` answered 1, its repeat answered `OOM`, and the key held 1.

**Cause.** The leader refuses for space before the log is asked, and only the log looks up an ID.

**What was tried.** Nothing was tried.

**Left to try.** Before refusing a `ONCE` for space, read its ID, as a blocked pop does.

**Test.** `TestTheRepeatOfAWriteGetsItsFirstReplyOnFullDisks` in `internal/core` is expected to fail.
