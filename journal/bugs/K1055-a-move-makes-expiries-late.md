# K1055. A move makes its target's own expiries seconds late

**State:** fixed.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** With notifications of expiries on, slots whose keys expired at 2,500 a second were copied for a minute. The target's own timers were told up to 3.9 s late at the median, and later the longer the move took.

**Cause.** The target may not remove a key of a slot that it does not yet serve. Its sweep came back to each such key every 500 ms, and rewrote it. Beyond some ten thousand of them it did nothing else.

**Fix.** From level 7 the sweep parks such a key's entry at the end of the index, once. Whenever the group's slots change, the pass of [K1051](K1051-ttls-stand-still-after-a-restore.md) goes over what is still parked.

**Options.** Coming back every 10 s, as without notifications, only moves the limit: the tester's 150,000 keys would still be 15,000 visits a second. It would also tell of some expiries 10 s late after the move.

**Cost.** One seek whenever a group's record of its slots changes. The fix needs `finalize`.

**Test.** `TestTheTargetOfAMoveDoesNotKeepVisitingKeysThatHaveExpired` in `internal/kv`.
