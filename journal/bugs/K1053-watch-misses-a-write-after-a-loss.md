# K1053. After an accepted loss, a watched `EXEC` overwrites a later write

**State:** fixed.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** A client of a node outside the group watched a key, and kept its connection while the group went on from older disks, by `vouch --accept-loss`. Another client then set the key, and the first one's `EXEC` overwrote that.

**Cause.** A watch remembers a version, and a group that goes back gives out its lost versions again. `restore-groups` leapt over those, and an accepted loss did not. Nor did a mend that gives a slot back to an older copy.

**Fix.** From level 7, a leader that was elected on a loss logs an entry that leaps, before it serves a write or names a holder. A later leader therefore has that entry, or is elected on the loss too. A mend leaps as well.
A key that was watched as absent also counts as changed if it is there, since the loss may have undone its removal, or if its mark is above the group's version, as after a second loss.

**Options.** A node could abort its clients' watches when it hears of a loss, which would need no level. But a node that was cut off meanwhile may never hear of it.

**Cost.** One entry for each accepted loss. Every watch of an absent key in that group then aborts once. The fix needs `finalize`.

**Tests.** `TestAWatchSeesAWriteAfterAnAcceptedLoss` in `test/operations`, and those of `internal/kv/leap_test.go`.
