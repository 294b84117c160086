# A400. On slow links, blocking commands on a busy key fail with no fault

**State:** fixed.

**How it showed.** A model tester ran `BLPOP` and `XREAD $` at a follower, on sound links of 280 ms, against keys that were written all the time. Of 32 pops, 4 got `UNKNOWN`. `9e828116` does that too.

**Cause.** A command that never had to wait took up to five round trips under one deadline: another client's look, its own, each behind the key's latest write, and then the pop.

**Fix.** Each step has three seconds anew, as far as the command's timeout goes. The answer still comes within that timeout and 3 s.

**Limits.** A command with a timeout of a few hundred milliseconds gains only that much.

**Test.** `TestBlockingCommandsOnABusyKeyAreServedOnSlowLinks` in `internal/sim` said `a pop got "-UNKNOWN ..." after 2.8601s` for 11 of 34 pops before the fix. The tester's script passes.
