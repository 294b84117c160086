# C2. Three disks that are known to be old elect a leader

**State:** fixed.

**How it showed.** The three holders of a write started on old copies. Each logged that its log was behind its seal, and the group served
without the write all the same. When the right volumes were put back, the new leader overwrote them.

**Cause.** Evidence of loss made a replica suspect, just as a missing seal does, and every suspect counted as having state in a quorum of
all the voters.

**Fix.** A replica that is known to be old counts as an empty one, whether its seal shows that (`b8b5a10`) or a peer does (`7ee0737`). A
majority of such replicas waits. `vouch --accept-loss` is the operator's way on, and every voter's status names the disks and that command
(`c650880`, `531e785`). Three old disks that were also rebooted, and that no peer saw further along, leave no evidence anywhere. No fix is
possible for those.

**Cost.** The group waits where it used to serve. That is so too when the right volumes come back after a run on old copies, since the seals
have moved, and for a group of one voter with a damaged log. The file `DOUBT` has a new field, so `f3c4fdb` takes one that lists a torn
write for damaged, and its `vouch` refuses.

**Test.** `go test ./test/operations -run
'TestThreeDisksThatAreKnown|TestThreeVolumesThatWereNotMounted|TestAcceptingTheLoss|TestAPowerCutThatTears'`, and the script
`disk_three_accused` of `internal/core`. The first fails at `f3c4fdb`. The second and third were seen to fail without their fixes. The first
reproduction was run again, and holds.

**Review, by models.** Four faults were found in the fix, by two reviewers and by the check of the promises. With S14's fix, a power cut that tore the
last writes made a group wait for an operator (X1, mended by `f1d471f`). Disks that only peers showed to be old were not covered (X5,
`7ee0737`). Three nodes that started before their volumes were mounted made those volumes look old. Now a run that began empty leaves the
seal's count alone, and tells its peers none, until a leader proves it (`7b5c692`). Until then it counts only beside all the other voters,
so they hold whatever it acknowledged. Last, peers accused a node again after `--accept-loss`, so the wait never ended. The count of its
syncs now jumps above theirs (`c650880`). A third reviewer read those last two commits, and found no lost write. On real processes they gave an empty volume to one
node beside a peer that ran `f3c4fdb`, put the right one back under `f3c4fdb`, and cut the power of all five. Nobody was accused. They noted a limit that follows from
the rule: once a leader of any one group has proved the run on the empty volume, the right volume is old for all the node's groups.
