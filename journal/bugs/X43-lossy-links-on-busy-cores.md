# X43. On lossy links with busy processors, more requests fail than on 3f89889

**State:** open.

**How it showed.** The lab's `full-rate-gray` showed it in [six runs of each build](../leaders-on-saturated-cores.md#against-the-release), before `9e828116`.

**Cause.** It was not found. The tail tended to be longer with no fault too, so loss is probably not the whole reason.

**What was tried.** The fix of [H50](H50-starved-fleet-collapses.md) may bear on it.

**Left to try.** Repeat the comparison on this code. If the gap remains, bisect the speed work between the two.

**Test.** None.
