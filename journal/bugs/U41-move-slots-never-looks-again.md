# U41. `move-slots` waited in vain for nodes that had come back

**State:** fixed. It was never released.

**How it showed.** In a check from outside, a `move-slots` began just as all five nodes were killed. They were back in about a second. It printed "waiting for no node answers" for 90 s, and failed. Nothing was moved or lost.

**Cause.** The command surveyed the nodes once, and sent its questions only through those that had answered then.

**Fix.** While a group does not answer, it surveys them again every two seconds, and repeats its checks for a dispute and an old level.

**Test.** `TestAMoveThatIsOrderedDuringAnOutageBeginsAfterIt` in `test/operations`.
