# C12. A node returns to a directory and a seal that it had left, after a vouch

**State:** no fix is possible.

**How it showed.** In the simulator. While n4 and n5 were down, n3's directory was copied to another machine, and an operator vouched for the copy, which was current. n1, n2 and n3 acknowledged a write.
Then n1 and n2 went down, and n3 was started on its first machine, which had not rebooted. With n4 and n5 it elected a leader that lacked the write.

**Cause.** A start removes the node's earlier seals, but only those that it can find. One on another machine stays, and still matches the old directory.
That is harmless if the group has proved the later process, since every majority then holds the entry that names it ([C3](C3-earlier-process-votes.md)). A vouch lets the process count before that.

**Fix.** None is possible. The three have the disks, seals and messages of a run in which n3 never moved, and any three nodes with their seals must elect a leader. Making the vouched copy wait for n4 or n5 would undo what `vouch` is for.
Nor can `vouch` refuse a copy that has moved: the three that run see the same whether the first machine has burnt or is only out of reach, and in the first case the copy is their only way on.
After you move a node, empty its old directory, or reboot its old machine. The danger also ends once either absent voter has caught up.

**Test.** `TestALeftoverSealDoesNotCountOnceTheMovedNodeIsVouchedFor` in `internal/sim` is expected to fail. It also checks that the copy does not count before the vouch.
`TestALeftoverSealDoesNotCountOnceTheMovedNodeIsProved` is the move without a vouch, and holds.

**What a user would see.** An acknowledged write is lost.

**What it takes, and how often.** While two voters are down, a third is copied to another machine and vouched for. It is then started on its old machine, which has not rebooted, beside only those two voters. No fix is possible, so empty a node's old directory when you move it.
