# X8. Nodes that were declared gone serve a restored group's slots, and then erase what they acknowledged

**State:** partly fixed.

**Found by** a model that listed the losses which the manual admits. A model tester then showed the erasure on a healthy group, after a `restore-groups` that had failed.

**How it showed.** `restore-groups --gone` removes a group. If its nodes run again, they serve until they hear of that. Each then erased its replica, with every write since the backup.
A running node also deleted that group's `damaged-group-*`, which was the only input for `salvage`.

**Cause.** The removal of a group was taken for proof that its data has a replacement. That holds for `remove-group`, and not for a group that is given up.

**Fix.** A replica of a removed group is erased outright only if its own data says that the group has retired, which it does once other groups have all its slots.
Any other is first set aside in `given-up-group-*`, with the end of its log, where `salvage` reads it and only an operator deletes it. Damaged data is renamed in the same way.

**Nodes that restart.** Two nodes compare their registers when they meet, and a restarted node gives no vote until its earlier support has run out. So the group elects nobody if its nodes meet an informed one by then.
On real processes they did within milliseconds while other nodes were still calling them, and those that had been forgotten exited.

But once the others had restarted too, nobody called. Heartbeats go only to fellow members, and gossip to one random node every five seconds. With most of 24 nodes down and the catalog in reach, the group acknowledged 144 writes in one run of four.
A restarted node now greets all its contacts at once: every node of a cluster of up to 32, and about 20 of a thousand. It does not wait for their answers, so a restart takes no longer and needs no catalog.

**What is left.** A majority of those nodes that hears from no informed node still gives old answers, and acknowledges writes that the restored group lacks. Those can be salvaged, but do not reappear by themselves.
That takes nodes that never stopped and are cut off, or ones that restart while all their informed contacts are down, cut off or slower than an election. A group of one voter elects itself at once, and so may serve before any answer comes.

Take two runs in which a group's nodes are cut off from all others. In one nothing else happens, and a connected majority must serve. In the other an operator declares them gone. They have the same disks and receive the same messages in both, whether or not they restart.
So they do the same in both, and any wait with a limit only delays that. Only a group that needs the catalog's leave to serve could be stopped, and then a catalog without a majority would stop every group that restarts. That was not built.

**Cost.** A restart makes up to about 30 more handshakes. A replica that missed the last move of an ordinary `remove-group` leaves a needless copy, which the log names. At first others did too ([S242](S242-remove-group-leaves-copies.md)).

**Test.** `TestTheDataOfAGroupThatWasGivenUpCanBeSalvaged` in `test/operations` fails with the fix taken out, and marks the old answer as expected. `TestDamagedDataThatIsKeptAsideOutlastsItsReplica` in `internal/storage` covers damaged data.
`TestAGroupThatWasGivenUpElectsNobodyAfterARestart` in `internal/sim` fails without the greeting.
