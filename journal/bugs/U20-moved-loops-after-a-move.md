# U20. `MOVED` looped between two hot leaders after a move

**State:** fixed. It was never released.

**How it showed.** With `redirect = true`, two nodes of one zone each led a hot group, and slots moved from one group to the other. In five of eight moves each node sent a client to the other, for 1.45 s.

**Cause.** A node is to redirect no hot group's clients for ten timeouts after any change, since the slot's old leader goes on for five. It published a new table of slots at the end of the turn,
but noted the change only at its next tick. For up to 30 ms it therefore redirected by the new table, and each connection that it had redirected stayed so for five timeouts.

**Fix.** The change is noted before the view is published. `TestNobodyRedirectsInTheTurnInWhichASlotMoves` failed without that.
