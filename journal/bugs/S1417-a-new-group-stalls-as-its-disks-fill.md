# S1417. A new group sometimes stalls as its disks fill, and gives no `OOM`

**State:** open.

**Found by** testers, which were models, [on real processes](../fixing-0.4.0.md) of 0.4.0 and of the tree that followed it.

**How it shows.** All of a new group's disks were filled, and it sometimes stalled, where writes should get `OOM`. In another run a wiped node was not ready after 60 s, while a group's disks were full.

**Cause.** Neither was traced. Four runs on 0.5.0 did not show the stall.

**What to try.** Fill small disks at several rates just after `add-groups`, and take each node's status and goroutines when a write first gets no answer.

**Test.** None, since it cannot yet be staged.
