# F600. A write that got `UNKNOWN` overwrites a later, acknowledged one

**State:** partly fixed.

**Found by** a model, in an audit of `616b89ec`.

**How it showed.** On real processes, one node's outgoing packets were delayed by a second. `SET k old` got `UNKNOWN` after 0.4 s, `GET` showed the earlier value, and `SET k new` got `OK`. The key ended as `old`.
The history was linearizable, but the manual said that a read settles the doubt.

**Cause.** Nothing bounded the time in which a leader would log an attempt. It could wait in the network, at a paused member, at a candidate or in the leader's queues.

**Fix.** Every attempt has an [expiry](../write-expiry.md), and `UNKNOWN` waits for it. The Go client settles an ID, where it used to advise a read.

**Cost.** A node that is cut off answers the writes that it had forwarded after 2.5 s, and not 0.4 s. A forwarded write is about seven bytes longer.

**What remains.** A write with no reply at all is not bounded ([N203](N203-write-runs-before-a-late-close.md)). Nor is one that passes a node of 0.4.0, a machine whose freeze no peer shows,
or one whose monotonic clock is more than 3% slow. An origin that hears nobody can bound a write only by time, so no fix is possible while it must answer. `TestAWriteThatNoClockShowsToBeLateOverwritesNoLaterOne` marks all three.

**Test.** `go test ./internal/sim -run OverwritesNoLater` stages each place where a write can wait, and `TestTheSessionSaysUnknownOnlyOnceAWriteHasExpired` the session's own timer. Each rule in `test/mutation/testdata/expiry.rules` was seen to fail one of them.
The simulator's clients judge the property in every sweep, and `unknown-is-not-late` in every schedule of the promise check.

**What a user would see.** A write that got `UNKNOWN` overwrites a later one. The history is still linearizable.

**What it takes, and how often.** The write is delayed by seconds, and also passes a node of 0.4.0, or one whose monotonic clock is over 3% slower than another's, or one whose [freeze no heartbeat shows](../../docs/guarantees.md). No fix is possible for those.
