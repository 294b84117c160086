# L201. `balance` moves leaders without end when zones are milliseconds apart

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** After one restart, with 24 groups and 25 ms between zones, `balance` made 1,507 moves in 15 s, and was still running.

**Cause.** A step ends when the old leader has resigned, and the next survey came at once. A group between leaders counted for nobody, so its heir still looked empty and was given more. Each move counted as progress.

**Fix.** `admin/operate/handovers.go`. No further lead begins to move while one that this run has moved is on its way. A group that had no leader to begin with holds up nothing, as before.
Counting the lead for its heir was the other choice, but it is a guess, since another voter may win.

There was a second way never to end, which `move-leader` and `drain` shared: a lead that keeps coming back. The command now stops when it would make the same handover a fourth time.

**Cost.** Each round of `balance` waits for its elections, which it looks at every 200 ms.

**Test.** `TestBalanceMakesNoNeedlessMoveWhenElectionsTakeTime` and `TestALeadThatKeepsComingBackEndsTheCommand` both fail without the fix. The tester's script now ends in 0.4 s, after 4 moves.
