# N217. A group that has believed a jump expires the keys of another, whose clocks jump later

**State:** fixed.

**How it showed.** The fix of [M206](M206-a-believed-jump-spreads.md) left it. In the simulator, three voters of one group reboot with their clocks an hour ahead. Some seconds later all the other clocks follow. A key of the other group, with ten minutes to live, is then gone.

**Cause.** A node whose clock jumps takes any peer that had the later steady time before then for a witness that the jump is right.

**Fix.** A peer proves only the time at which it last agreed with this node, plus what its monotonic clock has counted since (`provedBy`). That replaces the list of witnesses and the memory of mended jumps, and is kept through restarts.
No leap is passed on from node to node. A node that has heard a later time than its peer could prove also stops taking its groups' logs for proof.

A model tester then spread a jump by rebooting the second group's machines one at a time, since a rebooted node took the time of whichever group agreed first.
It now goes back to the earliest that any of its groups first agrees on (`TestABelievedJumpDoesNotSpreadThroughARollingReboot`).

**An option that lost.** To trust any process that had once agreed would still spread a jump through a node that follows it. And a machine that stood still while its process was down would have found no witness.

**Cost.** A group whose voters all froze is no longer freed by way of another group. It needs `holdfast accept-clocks`.

**Test.** `TestAGroupThatBelievedAJumpSoonerExpiresNoKeyOfAnother` in `internal/core`, with restarts before, during and after the second jump.
