# N204. A failed `keep` at a member of 3f89889 can overrule one that said "done"

**State:** fixed.

**How it showed.** The review of [O6](O6-failed-keep-overrules.md) found it by reading. It was never run with the older program.

**Cause.** That program takes an order alone. If the leader's term has not changed since the last verdict, its order has the same rank as the leader's, and an index decides between them.

**Fix.** That program gets no link any more ([X7](X7-an-old-leader-removes-a-voter.md)). The first guess was that this is enough. But a node of a cluster that was never finalized can still run it alone, store an order, and return with this program.
So a leader's verdict now always has a higher term than the last, and outranks whatever that program can have made of the last. The refusals of `keep` beside that program are gone.

**Test.** `TestALeadersVerdictOutranksOneThatAnOlderProgramLeft` in `internal/dispute`. It was not run with the older program.
