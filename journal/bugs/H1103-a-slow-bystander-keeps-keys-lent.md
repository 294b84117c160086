# H1103. One slow node keeps a dead node's keys lent for over two seconds

**State:** fixed, with no level.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** One follower had links of 280 ms, and no client. Another was killed while its clients sent `MSET`s across slots. Then 20 of 24 reads of the lent keys waited 2 s and got `TRYAGAIN`.

**Cause.** A leader asks the home about a loan after two timeouts and three of its widest round trip to any peer. That came to 2.4 s, which is longer than a request waits.

**Fix.** A deal's ID names its origin. If that peer has fallen silent, the round trip is the greater of its own last one and the median. The slowest read then took 0.7 s.

| Option | Objection |
| --- | --- |
| Ask once any request has waited a second | On links of 290 ms a healthy deal holds its keys for longer, so deals on a busy key would all be cancelled. |
| Go by the links to the origin and the home | The lender does not know the link between those two, or the home's own. |

**Cost, and what is left.** A node that is back within 0.6 s, or that the lender's leader does not watch, still gets the long wait.

**Test.** `TestLoansOfADeadNodeDoNotWaitForASlowBystander` in `internal/sim`.
