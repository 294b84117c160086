# M520. `balance` says that the leaders are even while a restarted node leads nothing

**State:** fixed.

**How it showed.** A model tester ran `balance` five seconds after a restart, as the runbook's upgrade loop does. It ended at once with `done`, and the nodes led 0, 3, 3, 2 and 2 groups.

**Cause.** A voter that was behind was no heir, and nothing waited for it to become one.

**Fix.** `balance` waits for a running voter that is behind and is owed a lead. If its patience ends first, it fails and names that node. It makes every other move meanwhile.
A snapshot does not renew the patience, as it does for `replace`: a voter that is cut off could then hold the command for ever.
The first form also waited for a node that answered over HTTP and was cut off from its peers, as a second tester found. The voter must now be in touch with the leader both ways.

**Test.** `TestBalanceWaitsForANodeThatIsCatchingUp` said `the nodes lead map[n0:5 n1:5 n2:5 n3:5], and balance says <nil>` without the fix. It passed 30 times under the race detector. With the tester's script, every node ends with two leads.
