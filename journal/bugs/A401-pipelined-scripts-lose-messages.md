# A401. A pipeline of scripts that publish loses messages, with no fault

**State:** fixed.

**How it showed.** A model tester sent 1,000 scripts in one pipeline, each with a `PUBLISH` and an `SPUBLISH`. Of the 2,000 messages, `9e828116` delivered 1,943, and level 5 only 1,323.

**Cause.** Scripts commit in batches. Their messages keep their order, so those for slots in turn take a call each, and from level 5 a sync. Whatever had waited 2 s was dropped, though every call succeeded.

**Fix.** The 2 s count from the last call that succeeded. A session reads no more while over 4,096 messages wait.

**Cost.** Such messages can come many seconds after their scripts. A `PUBLISH` behind them, or a command that waits in the pause, can get `TRYAGAIN`.

**Test.** In `internal/gateway/session`, `TestMessagesAreNotDroppedWhileEarlierOnesAreBeingPosted` said `3 messages were sent; want 20` without the fix, and `TestASessionReadsNoMoreWhileManyMessagesWait` also failed. Neither has a goroutine. The tester's script passes.
