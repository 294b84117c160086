# Q300. A held `XREAD ... $` misses an entry in silence, beside a distant voter or across a move

**State:** fixed. These were gaps in the fix of [A220](A220-dollar-misses-entries.md).

**How it showed.** Two model testers cut a reader's node off for 0.3 to 1 s, and added an entry 200 ms or more into the command. The reader got a null, and no error.
One voter on links of 280 ms was enough, even if it had since died (8 runs of 8). So was a move of the slot that ended meanwhile (6 of 6, and 17 of 6,579 reads under random faults).

**Cause.** The node refuses if an entry that it passed over came well after the command. Its margin followed the *slowest* voter, and so grew to 1.8 s.
And a replica took an empty history of additions to mean that there had been none, though the history stays behind when a slot moves, and is lost in a restart or a snapshot.

**Fix.** The margin follows the quickest majority. A replica notes until when its history may be incomplete, and counts that moment as an addition to every stream that has entries.
To send the history with the slot would have spared some refusals, but needs a format, and would not cover restarts.

**Cost.** A reader of a quiet stream is now refused if it is held for over 150 ms and three round trips just as its group adopts any slot.

**Test.** `TestADistantVoterHidesNoMissedEntry` and `TestAMoveHidesNoMissedEntry` in `internal/sim` failed before the fix. The testers' three scripts pass. The form with a restart was only read, and has no test.
