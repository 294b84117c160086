# C244. `remove-group` says that nothing was changed after it has moved every slot

**State:** fixed.

**Found by** a model tester, on real processes. It came with the fix of C201, and was never released.

**How it showed.** The catalog lost its leader during the moves, and the command ended with those words.

**Cause.** The node spoke only of the last step, and the command passed that on as its own verdict.

**Fix.** The command first says that the slots have moved, how to finish, and which step the rest is about.

**Cost.** None.

**Test.** Only the tester's script shows the wording. It has no Go test.
