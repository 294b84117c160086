# A401. A pipeline of scripts that publish loses messages, with no fault

**State:** fixed, for backlogs of up to 4,096 messages. A longer one loses some, and from level 5 [their subscribers are closed](X12-messages-lost-in-silence.md).

**How it showed.** A model tester sent 1,000 scripts in one pipeline, each with a `PUBLISH` and an `SPUBLISH`. Of the 2,000 messages, `9e828116` delivered 1,943, and level 5 only 1,323.

**Cause.** Scripts commit in batches. Their messages keep their order, so those for slots in turn take a call each, and from level 5 a sync. Whatever had waited 2 s was dropped, though every call succeeded.

**Fix.** The 2 s count from the last call that succeeded. That holds for the newest 4,096 of a connection, which bounds their memory.

The first form lost none, since its session read no more while over 4,096 waited. A second tester then saw a command wait for 21 s, and a write run long after its client had closed. That was worse, so the pause is gone.

At first a node that was told to stop went on posting, for 52 s in a tester's run. It now drops what is left when its time for draining ends.
To join each slot's messages would save more of them, but break a connection's order. `TestABacklogOfMessagesHoldsUpNoShutdown` in `internal/gateway` failed before that.

**Cost.** Such messages can come many seconds after their scripts. A `PUBLISH` behind them can get `TRYAGAIN`.

**Test.** In `internal/gateway/session`, `TestMessagesAreNotDroppedWhileEarlierOnesAreBeingPosted` said `3 messages were sent; want 20` without the fix. `TestManyWaitingMessagesHoldUpNoCommand` and `TestOnlySoManyMessagesWaitForLong` replace the test of the pause. With it, the first never ended, and so the second did not run. None has a goroutine. The tester's script passes.
