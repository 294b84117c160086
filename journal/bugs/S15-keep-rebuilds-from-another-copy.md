# S15. `keep` rebuilds from whichever kept copy leads, and not from the named one

**State:** fixed.

**How it showed.** In the simulator, a stored value of the leader was changed behind its running hash, and a follower was made to differ in the usual way. `keep` named a third node, which was right.
The follower was rebuilt from the leader, and so got the leader's wrong value.

**Cause.** A verdict keeps every copy that has the named one's hash, and does not name the node. A leader that is kept stays, and sends the snapshots. So it takes two faults at once, one of them not yet found.

**Fix.** From level 3 a verdict names the node (`24ab614`). A rejected copy is given up, and takes a snapshot, only while that node leads. Any other leader hands the lead to it while a member waits to be rebuilt.
The handover asks for no proof, since a first draft that did left 5 of 400 simulated cases stuck after reboots. It is made only if the named node would keep the lead (`eecc822`).

Any kept copy will still do if the named one has lost its data or its vote, and at levels 1 and 2, where `keep` is as it was. The named copy is itself replaced if it falls behind the leader's log after the order.

**Cost.** One more change of leader, unless the named node leads. If that node is down, or unfit to lead, the rebuilding waits for it or for a `keep` that names another; `doctor` says so. A record with such a verdict is one byte longer.

**Test.** `go test ./internal/sim -run TestKeepRebuildsFromTheNamedCopy` is the first reproduction, now at level 3. It showed the bug before the fix. `go test ./internal/core -run Named` covers both levels and the wait.
`TestADisputeIsSettledAmongFaults` gives the order among crashes and partitions.

**Review, by a model.** One reviewer of [S7](S7-going-back-in-a-dispute.md) found the bug. A second staged it anew, and wrote the test (`3a8d72e`). A third read the fix and the change to its test, and found nothing. No new case was staged.
