# N203. A write of a client that has given up still runs, if its close is delayed

**State:** open.

**How it showed.** The fix of [A202](A202-closed-clients-commands-run.md) left it. A real node is paused, is sent a `SET`, and resumes four seconds later. It runs the write, since no close has reached it.

**Cause.** Only input from a socket that is closing is dated by the kernel. Other input is dated when the node hears of it.

**What was tried.** Nothing was tried for this form.

**Left to try.** After a pause of its process, a node could ask the kernel for the date of all the input that is waiting. That cannot help if the command itself was delayed on its way, since a plain command carries no date.

**Test.** `TestANodeThatWasPausedRunsNothingForAClientWhoseCloseIsDelayed` in `test/clients` is expected to fail.
