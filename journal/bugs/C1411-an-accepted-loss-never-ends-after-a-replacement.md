# C1411. `vouch --accept-loss` never ends the wait, if the surviving disk missed a replacement

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** One voter was down while another was replaced. The four running voters then lost their disks, and the first returned. The operator accepted the loss, as `doctor` and the runbook said.
After 60 s the group had no leader, in 3 of 3 runs. `doctor` said to start nodes that all ran, and `vouch` said that no word could help. If the survivor had seen the replacement, the group served.

**Cause,** by reading. `allAnswered` in `guard/quorum.go` is false while a replica's list of members is older than the newest that it has heard of. Only a leader could bring it that entry, and nobody has it any more.

**What to try.** Once the newest list's other voters have all accepted the loss, let the longest log stand with that list. That rule guards acknowledged writes, so model it first. Nothing was tried.

**Until then,** the way out is by reading `salvage` and `restore-groups --gone`. If the replaced node has kept a newer copy, `doctor` [names it](O1205-restore-groups-overlooks-a-kept-replica.md).

**Test.** `TestAnAcceptedLossEndsTheWaitOfASurvivorThatMissedAReplacement` in `internal/sim` is expected to fail.
