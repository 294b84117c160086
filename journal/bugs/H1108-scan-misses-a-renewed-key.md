# H1108. `SCAN` leaves out a key whose TTL is renewed across slots

**State:** fixed, with no level.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** Leases of 300 ms were renewed near their end by transactions of another home. About one in five was missing from some scan, and lived on.

**Cause.** A scan waits for the loans that are older than itself, and ignores later ones. It so judged the old deadline of a key whose deal was renewing it.

**Fix.** The machine remembers which lent keys were live at their Lend, and a page lists those. That Lend came after the scan began, so the key was there during the scan.
A page that needs the log's clock no longer runs in the log. The leader proposes an entry with no request, and runs the page behind it, by that entry's clocks.

| Option | Objection |
| --- | --- |
| A page waits for the loan of any lent key that it finds expired | Beside many renewals, each new run can meet another. At level 6 a key that is lent without a break is never erased, so the page would never end. |
| Apply the same rule to a page in the log | All replicas must spend the same work on it, and one that has restarted does not know what was live. It would need a level and a stored mark. |
| Propose a sweep to move the clock | Each page would do a batch of sweeping, outside the sweeper's pace. |

**Cost.** A lent key with a TTL takes one more entry in a map. Followers no longer run such pages.

**Tests.** `TestAScanListsALeaseThatIsRenewedAcrossSlots` and `TestAScanLeavesOutAKeyThatNoEntryHasSeenExpire` in `internal/sim`.
