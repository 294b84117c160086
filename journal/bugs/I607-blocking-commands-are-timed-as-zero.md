# I607. Blocking commands are timed as zero

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** With readers of streams about, the dashboard drew a median read of 0.1 ms.

**Cause.** A blocking command's clock restarts after each step, to give the next its three seconds. Its latency was read from that clock, just after the last restart.

**Fix.** The command adds up the time of its steps, but for parking. The slow log uses the same sum.

**Cost.** None.

**Test.** `TestABlockingCommandIsTimedWithoutItsWait` in `internal/gateway/session`.
