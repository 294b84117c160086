# A21. A retry of a blocking pop waits on after its first copy has popped

**State:** fixed.

**How it showed.** On real processes, `ONCE id BLPOP jobs 0` was sent again while its first copy still waited on a half-dead connection. The first copy took the next element, under the ID.
The retry waited on until another push, so the job was stranded. No release had it.

**Cause.** A parked command was woken only by an element, and a node wakes one client for each.

**Fix.** A parked command under `ONCE` also asks once a second whether its ID has been used, and if so pops, which brings the recorded reply.
Making its look depend on the ID would have woken every such client at every push.

**Cost.** One read a second for each client that waits under `ONCE`.

**Test.** `go test ./internal/sim -run TestARetryGetsWhatItsFirstCopyPopped`, which failed before the fix.

**Review.** A model found it while it tested on real processes. Another read the fix and ran its test, and found no fault. The look at the ID only wakes the command, whose reply still comes from a pop under that ID. It staged no case of its own.
