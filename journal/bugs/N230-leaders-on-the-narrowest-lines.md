# N230. Leaders are lost on lines that are very narrow, or narrow and lossy

**State:** open.

**How it showed.** The fix of [L5](L5-too-narrow-line-costs-leaders.md) holds only above a fifth, and the guarantees admit the second form. An older sweep counted 90 to 290 changes. Three simulated cases on this code, with room for 15% and 30% loss for four seconds, changed no leader.

It can also show at just a fifth. Case 5 of `TestALineThatIsFarTooNarrowCostsNoLeader` once drew it: in the first 400 ms of the overload, behind a buffer of 5 ms, a leader got no heartbeat from three followers, and resigned.
Those followers had yet to cut their rates, and one still sent all its copies. That case passes now only because a change of timing drew it anew.

**Cause.** Heartbeats share the line that overflows, and are lost with the rest.

**What was tried.** [Full lines](../full-lines.md) has what was tried for L5. Nothing more was.

**Left to try.** Run the whole sweep again, and keep a case that shows it.

**Test.** None.
