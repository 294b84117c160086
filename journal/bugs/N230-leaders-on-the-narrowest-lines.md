# N230. Leaders are lost on lines that are very narrow, or narrow and lossy

**State:** open.

**How it showed.** The fix of [L5](L5-too-narrow-line-costs-leaders.md) holds only above a fifth, and the guarantees admit the second form. An older sweep counted 90 to 290 changes. Three simulated cases on this code, with room for 15% and 30% loss for four seconds, changed no leader.

**Cause.** Heartbeats share the line that overflows, and are lost with the rest.

**What was tried.** [Full lines](../full-lines.md) has what was tried for L5. Nothing more was.

**Left to try.** Run the whole sweep again, and keep a case that shows it.

**Test.** None.
