# A264. At a second jump of the clocks, a group that never believed one loses its keys

**State:** fixed. It was a gap in the fix of [M206](M206-a-believed-jump-spreads.md). [N217](N217-a-jump-spreads-to-later-clocks.md) was another, and its fix has replaced this one.

**How it showed.** A model tester set all clocks an hour ahead, added a group, and mended the clocks. They then jumped again for 4 s, and the old group lost 100 keys with half an hour to live.

**Cause.** The new group and its nodes stayed ahead. Their times dated from before the second jump, and so counted as proof of it.

**Fix.** A node remembers the largest jump ahead from which its wall clock has stepped back. A time that leads its own by over a second, and by no more than that jump, proves no later jump.
The tester suggested ignoring every time that was ahead before a jump. But that is just what a machine sees after a freeze, until its clock is stepped.

**Limits.** Only the process that saw the first jump mended remembers it.

**Cost.** If a majority of such nodes are later frozen for less than that jump, they may hold to their steady time. Keys then expire late, and `doctor` says so.

**Test.** `TestAJumpThatWasMendedProvesNoLaterOne` in `internal/core` failed before the fix.

A model tester broke this fix with a correction that overshoots, after which a shared voter copied the other group's time. With the rules of N217, that script kept 20 keys of 20, where it had kept none.
