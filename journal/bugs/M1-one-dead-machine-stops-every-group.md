# M1. After a power cut, one dead machine stops every group

**State:** open.

**How it showed.** In a cluster of 600 nodes, one stayed dead after a power cut, and none of the 120 groups had a leader. In the simulator, 29 of 30 nodes restarted, and no group had one after 60 s.

**Cause.** From level 3, a group most of whose voters have rebooted first takes a census, to rule out that it has moved to other nodes ([K9](K9-former-member-rolled-back.md)). The census asks every node of the cluster file.
Marking the dead node as `retired` helps only once no group lists it.

**Fix.** None yet. A catalog of members is to answer the census in the place of every node.

**Test.** `go test ./internal/core -run DeadMachine`, which is expected to fail.
