# M203. A target that went back serves a released slot empty, and the move then overwrites its writes

**State:** fixed.

**How it showed.** A model tester stopped a move between release and adoption, put the target's disks back to before its first move, and accepted the loss. `GET` gave nil, `SET NX` gave `OK`, and the source's return undid that write.

**Cause.** A group that has never been in a move has no record of its slots, and served whatever it was sent.

**Fix.** A replica takes no request for a slot that its node's table gives to another group, or has from a later move than the replica's data knows of. Without any news of moves, that leaves it the slots of its birth.
This is decided before the log, and so holds at level 4 too. It also narrows [M32](M32-a-group-forgets-a-move.md).

**Cost.** While a mend has reached only some groups, the others refuse their keys.

**Test.** `go test ./internal/core -run ForgottenAMove`, which failed without the fix. The tester's script passes.

The simulator's clients scanned each group from slot 0, which no node does, and the rule refused that. Excusing slots that had never moved was the wrong cure: a target that has forgotten its only move then served the slot again. Those scans now name a slot of their group.
