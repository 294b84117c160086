# C5. Former members with old cluster files form the group anew

**State:** fixed.

**How it showed.** n6 replaced n5 while n3 and n4 were down, and a write was acknowledged. Then n1 and n2 were restored from images, the removed n5 was
rebuilt, and n3 and n4 returned. All five had the cluster file from before n6. They elected a leader, and the key read as absent, in 3 runs of 3 on real
processes. They did so even while n6 was up and calling them.

**Cause.** The empty n5 may vote once a census has asked every node for newer members. The census counted only the nodes of its own cluster file.

**Fix.** Since `012f845`, a caller that holds the cluster key and has a higher ID counts as a longer file, and so does a longer roster on the disk. Either stops
the census. A node neither completes a census nor counts in one during its first second, so that such a call has time to arrive.

That still lost the write if n6 was down too. The five then have the same disks, files and messages as a cluster that never grew, after a power cut that killed one disk.
So one of the two must wait for an operator, and since `ddde33d` both do. Each node records its *extent*, the most nodes that it has ever known of, on its disk and beside its seal in memory.
A census lets a voter that is empty, or as `init` left it, count only if the asker and every node that answers has an extent, and a cluster file that covers it. A node that has lost both copies
gets one when leaders have caught up its replicas, or from `holdfast vouch --current-file`. A group in which no voter knows of a committed entry needs none, so a birth is as before.

Taking the placement out of the census altogether would have been simpler. But an emptied disk beside two reboots would then always need an operator, also where the emptied node has not
rebooted and can show that its file is complete. The `random` schedules of the promise check allow that mixture, and have no operator.

If n5 is rolled back and not emptied, that is [K9](K9-former-member-rolled-back.md). A list that is two or more voters short was once confirmed by a census on old files too, and is now never unanimous.

**Cost.** A census takes at least a second from the start of each node. A node of an earlier, larger cluster under the same key holds up every census while it calls. So does a node that was once given a longer file by mistake, until its file is vouched for.
A group that needs all its voters now waits for an operator if one of them lost its disk and rebooted, or was given to `init` again: a power cut that kills one disk is such a case. It also waits if one
is empty and any other node has no extent, such as an added node that has never held a replica. Below level 3 no extent is recorded, so there any emptied disk is enough. No row of
[the promises](../../docs/promises.md) covers those cases. Level 3 has one more file, written once and at each growth of the cluster, and one more flag in the answer to a census.

**Test.** `TestACallFromBeyondTheClusterFileStopsACensus` fails without the first fix; `TestARosterBeyondTheClusterFileHoldsUpVotersInDoubt` covers the longer roster on the disk. `TestFoundersWithOldFilesElectNobodyWhileTheNewMemberIsDown` in `internal/sim`
failed before the second. The script `members_extent` of `internal/core` has each way to wait and to go on, and `TestVouchingForTheFileEndsTheWaitThatDoctorNames` runs the runbook's steps on real processes.
The first reproduction was staged again on real processes, with n6 down and images that no witness can accuse. n5 was emptied and rebooted, emptied alone, or given to `init`. All three lost the write at `d9ed994`, and hold with the fix.

**Review.** A second model read how the census counts the nodes, and found no fault. They tried no schedule of their own against it.

A third tried to break the extent, and lost a write where it meets K9's census. The disk and file of n5 were rolled back without a reboot. Its extent showed that there was a sixth node, and it voted all the same.
Since `c8135a6` an extent beyond the file counts as a longer file. They also found that the founders in the simulator's tests had extents that covered n6, so that two tests passed without their rules. The same commit mends that.
An extent can itself be old, but by their reading only on a node that missed the change or was rolled back, which is K9.

They also measured the cost. Without an operator, 9 of 120 fresh cases of `TestSchedulesAtTheThirdLevel` end in the new wait, and with one all pass. On real processes that were rolled from `f3c4fdb`, an emptied node beside
four crashes recovers by itself, rebooted or not. Beside four reboots it does so only after `finalize`, and only if it has not rebooted too. `f3c4fdb` recovers in both of those cases, and `vouch --current-file` ended both waits.
Five schedules of the promise check with random faults, power cuts and reboots held before `c8135a6`. None of them empties and reboots one node at once.

A fourth reader read `c8135a6`, and took out in turn the rules on calls, on a node's own extent and on an extent beyond the file. A test failed each time. It found no fault, and staged no schedule of their own.
