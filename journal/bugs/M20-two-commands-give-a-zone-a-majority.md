# M20. Two changes of members could together give a zone a majority

**State:** fixed.

**How it showed.** In the simulator, a group of 2+2+1 promoted a sixth voter in the first zone, and then agreed to remove the voter of the third. The first zone had three votes of five, so its loss would have stopped the group. `drain --force` asks for just that during another operator's `replace`. `3f89889` has it.

**Cause.** Only the commands knew the rule of zones, and each judged its own move.

**Fix.** The leader checks every change against the list that it follows. [The journal](../healing.md#the-rule-of-zones) has the rule, and two simpler ones that fail.

**Test.** `go test ./internal/core -run TestTwoCommands`, and a search of every sequence of changes in `internal/cluster`.

**Review.** None yet.
