# A500. While one group is down, scripts' messages for healthy groups are lost

**State:** fixed.

**How it showed.** A model saw it by reading, and a model tester showed it on real processes. One script in ten also published on a channel whose group was paused. Of 40 messages for the healthy group, 33 were lost, as in `9e828116`.

**Cause.** A connection's messages go one call at a time. A call to the silent group took 2.5 s, and whatever had then waited for 2 s was dropped untried.

**Fix.** A message is given up only once its own group has been failing for 2 s. We did not drop that group's new messages untried, which would spare the wait but lose some after its recovery.

**Cost.** The healthy group's messages come up to 3 s late for each group that is down, since they keep their order. A `PUBLISH` behind them can still get `TRYAGAIN`.

**Test.** `TestAGroupThatIsDownCostsNoOthersMessages` in `internal/gateway/session` said `the healthy group got 0 messages of 10` when one group's failures counted for all. It has no goroutine or clock. The tester's script passes, with the group paused and killed.
