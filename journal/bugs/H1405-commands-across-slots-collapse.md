# H1405. Commands across many slots collapse under overload, and stay so

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** 8,000 clients sent `MSET`s of 16 slots at half of the capacity, and backed off after errors. Three nodes were paused for 8 s. In the next six periods of 15 s the cluster served 35, 18, 11, 3, 2 and 0 a second.
It recovered within seconds once the clients stopped. With 4 slots it recovered by itself. With no fault, these were the commands a second on four cores:

| Slots | Few clients | A crowd |
| --- | --- | --- |
| 16 | 900 to 1,070, with 200 | 0 to 64, with 3,000 |
| 2 | 3,700 to 4,500, with 1,000 | 1,400 to 1,700, with 15,000 |
| 16 keys in one slot | 3,590, with 200 | 2,602, with 8,000 |

**Cause,** by reading. Steps are admitted and shed one by one, and a command never as a whole. One refused Lend voids it after the others have been logged, and a Return then goes to every lender, even the one that refused.
Returns and Cancels are never shed, so wasted work comes first and pushes out more Lends. Once steps take over 600 ms, the Keepers also cancel commands that are alive.

**What to try.** Limit the commands in flight at each origin, weighted by their slots, and let the rest wait before any Lend. Shed no Lend of a command that was admitted. Send no Return to a lender that has refused for certain.
Let the Keepers' patience grow with the queues. Nothing was tried.

**Test.** `TestACommandThatIsShedCostsNoFurtherSteps` in `internal/loan` is expected to fail: one refused Lend of 15 leaves 29 steps to log. The simulator has no model of processor time, so no test shows the collapse itself.
