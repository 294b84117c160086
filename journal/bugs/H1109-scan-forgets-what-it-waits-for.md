# H1109. `SCAN` misses a confirmed key while a slot moves, or never ends beside commands across slots

**State:** fixed, with no level.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** During any move of the lender's group, 4 of 682 listings lacked a key that `MSET` had just confirmed. With no move, `SCAN 0 COUNT 1000` and `KEYS` failed in 16 of 16 tries beside 860 `MSET`s a second.

**Cause.** A flag said that the read had waited for its loans. A move lists the loans afresh, which set the flag too soon. The queue for permits dropped it, so a costly page went round between two queues.
A page that followed a slot to its new group went straight into the log, and never looked at the loans.

**Fix.** The machine numbers its loans. A read keeps the number of the first that is later than itself, through every queue, and asks before each run whether an older one is open.
A loan that was found in the store counts as older than any read. [No page runs in the log](H1108-scan-misses-a-renewed-key.md).

| Option | Objection |
| --- | --- |
| Carry the flag, and keep the Keeper's records across a fresh list | It misses a loan that arrives with a slot while the read waits for a permit or a disk. |
| Keep the whole `apply.Read` in each queue | Its permit and its marks of a fetch must not outlast a queue. Only `kv.Listing` is carried. |

**Cost.** Each change of a group's slots makes waiting scans wait once more. A run beside loans looks through them, 8,192 at most.

**Tests.** `TestAScanWaitsForALoanWhileAnotherSlotMoves`, `TestAScanWaitsForALoanThatComesWithItsSlot` and `TestACostlyScanEndsBesideASteadyLoadAcrossSlots` in `internal/sim`.
