# X20. A node that is cut off ends a wait with a null

**State:** fixed.

**How it showed.** A model tester cut off a node on which `BLPOP jobs 4.5` waited, and pushed an element through the leader. The client got a null. An earlier test had noted this, and called it a trifle.

**Cause.** The timeout gave a null on the strength of the last look, and looks may fail for 5 s before anyone is told.

**Fix.** The timeout makes one more look, and the command ends as that does: with a null, an element or the error. A limit on the last look's age would have added a threshold, and left a window.

**Cost.** A wait that times out takes one more read, and its null comes that much later.

**Test.** `TestAWaitEndsWithANullOnlyIfALastLookFindsNothing` in `internal/gateway/session`. The tester's script passes.
