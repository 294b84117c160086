# H1101. Full disks keep keys lent, and the loans block `FLUSHALL`

**State:** fixed, with no level.

**Found by** a tester, which was a model, on real processes of 0.5.0. A review by another model listed the other limits.

**How it showed.** Disks passed the mark for deletions while commands across slots were under way. Their keys could not be read, and `DBSIZE` and `FLUSHALL` got `TRYAGAIN`, so nothing could free the space.

**Cause.** Two limits knew of the steps that end a loan, each by a rule of its own, and the others did not. Disks took them for plain deletions. A node that held 32,768 requests refused them, and the queue for permits kept them behind new work.

**Fix.** `Request.FinishesAdmittedWork` is one class: Return, Cancel and Forget, an outbox's trim, and a move's last batch, abort and clean-up. Such a request is refused only by disks that take no entries.
It passes the origin's gates and its limit on held requests, and is never shed for a leader's backlog. It goes first in the slow queue. If anything else sheds it, such as a full link, its origin tries again until the deadline.

| Option | Objection |
| --- | --- |
| Let them pass the window for large writes too | The window keeps heartbeats from waiting behind data. They wait for it, and are not given up. |
| Let them be among the last deletions of a group with no room | Those come one a second. Each overdue loan asks its home twice a second, and would take the turns of the clients' deletions, which free space. |

**Cost.** The loans that are open, at most 32 MiB in a group, and one last batch of a move may use room that was kept for compacting.

**Tests.** `TestLoansEndOnDisksThatRefuseDeletions`, `TestLoansEndThroughAFloodOfCostlyWrites` and `TestLoansEndThroughANodeThatHoldsAllItMay` in `internal/sim`. `TestWhatFinishesAdmittedWork` in `internal/kv` checks the class; the trim and the move's steps have no test under a limit.
