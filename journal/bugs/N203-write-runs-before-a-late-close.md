# N203. A write of a client that has given up still runs, if its close is delayed

**State:** partly fixed.

**How it showed.** The fix of [A202](A202-closed-clients-commands-run.md) left it. A real node is paused, is sent a `SET`, and resumes four seconds later. It runs the write, since no close has reached it.

**Cause.** Only input from a socket that is closing is dated by the kernel. Other input is dated when the node hears of it.

**Fix.** For 3 s after a pause of its process, a node dates all input by the kernel. A command that is over 2 s old is then refused.

**The second fix.** The kernel dates only a socket's last bytes. A model showed on real nodes that a `PING` just before the end of a pause of 3 s made the `SET` ahead of it look fresh, 10 times of 10.
After a pause of over 2 s, what has gathered is now dated from the pause's start. Our first form took all input that was waiting when the node noticed its pause. That refused 5 of 10 writes that were sent *after* the resume, since a process cannot tell exactly when that was.
So input whose last bytes came within 100 ms of it keeps their date. All 10 old writes were then refused, and all 10 new ones served.

**What remains.** If the command was held on its way, or by a paused machine, the kernel dates it late. The node then sees the same bytes at the same time as from a client that has just sent it, and must serve that one. So that form has no fix.
Also served is a command with others behind it that came within those 100 ms, and on macOS, which dates no bytes, any command. The first form would refuse those, and with them the writes of a node that is running and connected, which are promised to commit.

**Cost.** A system call for each read in those 3 s. A patient client gets `TRYAGAIN` after a long pause, where it got a late answer, even for a command from the pause's last seconds.

**Test.** `TestANodeThatWasPausedRunsNothingForAClientWhoseCloseIsDelayed` in `test/clients` failed before the fix. `TestInputThatGatheredInALongPauseIsAsOldAsThePause` in `internal/gateway` tests the second fix's rule on the fake clock, and passed 30 times. Only the script above was seen to fail without it. `TestAWriteThatWasHeldOnItsWayOverwritesNothing` in `internal/gateway` is expected to fail.

**Review, by a model.** It finds that the argument for what remains stands.

**What a user would see.** A late write overwrites or pops newer data, long after its client has timed out and closed. The history is still linearizable, since that write was in doubt.

**What it takes, and how often.** The network or a paused machine holds the command, and the close comes later still. On macOS a pause of the node is enough. `MCAS` is safe.
