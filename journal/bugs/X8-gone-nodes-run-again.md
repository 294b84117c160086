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
A restarted node now greets all its contacts at once: every node of a cluster of up to 32, and about 20 of a thousand.

That was still a race, which the group won if it had one voter, or if its own links were faster than those to the rest. Nodes that had only been paused greeted nobody.
So after a restart, or a pause of two seconds, a node also reads the register from the catalog, and its leaders serve no key until the answer has come (`core/absence.go`). They give up after three seconds, which is enough on links of 300 ms.

**What is left has no fix:** most of the group's nodes run, and for three seconds reach neither the catalog's leader nor an informed contact. They give old answers, and acknowledge writes that the restored group lacks. Those can be salvaged.

Take two runs in which a group's nodes are cut off from all others. In one nothing else happens, and promise 5 says that they serve within 10 s. In the other an operator declares them gone. They have the same disks and receive the same messages in both, whether or not they restart.
So they serve in both. Nor can the command refuse the second run: to the rest of the cluster it looks exactly like a third, in which those machines have burnt, and that is the case which the command is for.
Only a lease from the catalog could stop the group, and then a catalog without a majority would stop every group, which breaks promise 5 with no mistake by any operator.

**Cost.** A restart makes up to about 30 more handshakes, and one read of the catalog. While that has no leader, a group whose leader has just restarted serves after 3 s, and not 1.1 s. A leader that outlasts a pause of two seconds then adds 3 s to it. A replica that missed the last move of an ordinary `remove-group` leaves a needless copy, which the log names. At first others did too ([S242](S242-remove-group-leaves-copies.md)).

**Test.** `TestTheDataOfAGroupThatWasGivenUpCanBeSalvaged` in `test/operations` fails with the fix taken out, and marks the old answer as expected. `TestDamagedDataThatIsKeptAsideOutlastsItsReplica` in `internal/storage` covers damaged data.
`TestAGroupThatWasGivenUpElectsNobodyAfterARestart` in `internal/sim` fails without the greeting.
`TestAGroupThatWasGivenUpServesNothingWhileTheNewsIsOnItsWay` fails without the wait, for a restart and for a pause.

**What a user would see.** Old answers, and acknowledged writes that only `salvage` brings back.

**What it takes, and how often.** An operator tells `restore-groups` that a group's nodes are gone for good, and most of them run on, cut off from the rest of the cluster for over three seconds. No fix is possible for that.
