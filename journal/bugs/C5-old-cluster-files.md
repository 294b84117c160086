# C5. Former members with old cluster files form the group anew

**State:** partly fixed.

**How it showed.** n6 replaced n5 while n3 and n4 were down, and a write was acknowledged. Then n1 and n2 were restored from images, the removed n5 was
rebuilt, and n3 and n4 returned. All five had the cluster file from before n6. They elected a leader, and the key read as absent, in 3 runs of 3 on real
processes. They did so even while n6 was up and calling them.

**Cause.** The empty n5 may vote once a census has asked every node for newer members. The census counted only the nodes of its own cluster file.

**Fix.** Since `012f845`, a caller that holds the cluster key and has a higher ID counts as a longer file, and so does a longer roster on the disk. Either stops
the census. A node neither completes a census nor counts in one during its first second, so that such a call has time to arrive.

**What is left.** If n6 is down too, the write is still lost. The five then have the same disks, files and messages as a cluster that never grew, after a power
cut that killed one disk. So no rule can let that cluster recover by itself and also keep this write. Two cures were weighed:

- Refusing the change of members until more of the old voters know of it only narrows the fault. Two dead nodes must be replaceable, and they may return.
- An empty replica could be placed only by a leader or an operator, and never by a census. A trial of that kept the write. It is the fix that is left to make. It
  needs a way on for the operator where `vouch` refuses the other disks, as after a torn write, and the simulator's schedules then need an operator too.

**Cost.** A census takes at least a second from the start of each node. A node of an earlier, larger cluster under the same key holds up every census while it calls.

**Test.** `TestACallFromBeyondTheClusterFileStopsACensus` fails without the fix; no test covers the longer roster on the disk. The first reproduction, with n6 calling, was run again and holds.
`TestFoundersWithOldFilesElectNobodyWhileTheNewMemberIsDown` in `internal/sim` shows what is left, and is expected to fail.

**Review.** A second developer read how the census counts the nodes, and found no fault. They tried no schedule of their own against it.
