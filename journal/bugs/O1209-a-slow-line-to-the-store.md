# O1209. A backup never ends on a slow line to the store, and blames a node

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** Eight groups of 20 MiB went over 3 MiB/s. After 170 s the line had carried 482 MiB, no group was saved, and each try said that a node "sent nothing for 30s".

**Cause.** Nothing read the node while a part was sent. Both the command's watchdog and the node took that for the other's silence.

**Fix.** The next part fills as fast as the last one leaves. The watchdog runs only during a read, and a node waits 5 minutes for its reader. A request's own limit grows with the bytes that buffers may hold. The same backup now takes 60 s, and sends each byte once. [The design](../uploads.md) has the options.

**Cost.** A stream holds two parts, and not one. A frozen command pins a node's snapshot for 5 minutes, and not 30 s. A part that hangs is sent again after up to 90 s, and not 10.

**Test.** `TestAWriterKeepsPaceWithThePartThatIsLeaving` and `TestAPartThatWaitsInBuffersIsNotSentAgain` in `internal/admin/files`, and `TestANodeIsNotCalledSilentWhileNobodyReadsFromIt` in `internal/admin/backup`.
