# S503. `backup` gives a group up at its second passing failure

**State:** fixed.

**Found by** a model tester, on real processes. The release has it too.

**How it showed.** The request for one group met a reset connection twice, 68 s apart. In between it had only waited for another group's stream. The backup ended with `group 0: given up: EOF`.

**Cause.** `--patience` ran from the first failure, through the time in the command's own queue.

**Fix.** Of each gap between two attempts, only five seconds count. That covers the pause and a survey. An attempt's own time counts in full.

**Cost.** A group that really has no leader is given up later, if other groups keep the streams busy.

**Test.** Without the fix, `TestTheWaitForAFreeStreamUsesUpNoPatience` failed with `with gaps of 1h0m0s, the group was given up after 2 attempts, want 14`. It ran 30 times under the race detector, on a fake clock. The tester's script passes.
