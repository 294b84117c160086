# A520. The Go client sends acknowledged writes to whatever later has a node's address

**State:** fixed.

**How it showed.** A model tester drained and forgot a node that a running client had learnt from the slot map. Its address then served another cluster, with another key and the same password. One hedge went there and won,
the real node was avoided, and the client went on to follow the other cluster's map. Of 35,836 acknowledged increments, 3,376 were in the wrong cluster. No call failed. `9e828116` has the same code.

**Cause.** The client trusted every address that it had ever learnt.

**Fix.** `CLUSTER INFO` gives the cluster's ID. The client reads it with each slot map, and refuses a new connection to a learnt address that gives another.
The addresses in `Options` are not checked. The application names them, and they must lead it into a restored cluster, which has a new ID. A node of `9e828116` gives no ID, and is accepted, since it may be one of this cluster's.

**Not chosen.** Dropping the nodes that leave the map still leaves the seconds before a refresh. Besides, a node that is cut off lists only itself, so its map would take away the way out.
`CLUSTER MYID` is the same in two clusters with the same founding names, as a rehearsal of a restore has. Changing it would make the two releases disagree in an upgrade.

**Cost.** One more round trip for each new connection, and for each refresh of the map.

**Test.** `TestALearntAddressIsUsedOnlyWhileItServesTheSameCluster` said `the seed got 0 writes, and the learnt address 1` without the fix. `TestTheClientFollowsItsSeedsIntoARestoredCluster` guards the exception, and passes either way.
Both passed 50 times, and 50 under the race detector. With the tester's script, all 34,786 writes reached the right cluster.
