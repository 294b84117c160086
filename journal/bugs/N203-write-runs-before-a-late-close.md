# N203. A write of a client that has given up still runs, if its close is delayed

**State:** partly fixed.

**How it showed.** The fix of [A202](A202-closed-clients-commands-run.md) left it. A real node is paused, is sent a `SET`, and resumes four seconds later. It runs the write, since no close has reached it.

**Cause.** Only input from a socket that is closing is dated by the kernel. Other input is dated when the node hears of it.

**Fix.** For 3 s after a pause of its process, a node dates all input by the kernel. A command that is over 2 s old is then refused.

**What remains.** If the command was held on its way, or by a paused machine, the kernel dates it late. The node then sees the same bytes at the same time as from a client that has just sent it, and must serve that one. So that form has no fix.
The kernel also dates only a socket's last bytes, and macOS none.

**Cost.** A system call for each read in those 3 s. A patient client gets `TRYAGAIN` after a long pause, where it got a late answer.

**Test.** `TestANodeThatWasPausedRunsNothingForAClientWhoseCloseIsDelayed` in `test/clients` failed before the fix. `TestAWriteThatWasHeldOnItsWayOverwritesNothing` in `internal/gateway` is expected to fail.

**Review, by a model.** It finds that the argument for what remains stands.
