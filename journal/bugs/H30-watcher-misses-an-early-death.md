# H30. The watcher sends nothing if its parent dies before it has read its orders

**State:** fixed. It was never released.

**How it showed.** `TestAPanicIsReportedMoreThanOnce` got no packet, once, on busy cores.

**Cause.** One goroutine read the orders from the pipe, and another waited for the death. If the second won, the watcher found no orders and ended. The node's groups would have waited 400 ms, as for silence.

**Fix.** The watcher first waits for its orders, or for the pipe to close.

**Test.** The same one. With four copies on one core, 150 runs each, all four failed before the fix and none after it.
