# N217. A group that has believed a jump expires the keys of another, whose clocks jump later

**State:** open.

**How it showed.** The fix of [M206](M206-a-believed-jump-spreads.md) left it. In the simulator, three voters of one group reboot with their clocks an hour ahead. Some seconds later all the other clocks follow. A key of the other group, with ten minutes to live, is then gone.

**Cause.** A node whose clock jumps takes any peer that had the later steady time before then for a witness that the jump is right.

**What was tried.** Nothing was tried for this form.

**Left to try.** Count a peer as a witness only if its steady time once agreed with the node's own. A peer that began with the jumped time never did.

**Test.** `TestAGroupThatBelievedAJumpSoonerExpiresNoKeyOfAnother` in `internal/core` is expected to fail.
