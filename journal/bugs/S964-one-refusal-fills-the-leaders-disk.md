# S964. One refused snapshot makes the leader hold its replica twice

**State:** fixed.

**Found by** a model, in the rehearsal of [the run at full size](../full-size.md).

**How it showed.** A node with 17 GB was wiped and started at once. Its file system was still freeing the old data, so it refused the first snapshot for want of room, and took the next a second later.
The leader then rewrote its whole replica at up to 150 MB/s, while it served and sent. Its free space fell from 7.8 to 5.0 GB in a minute, when the rehearsal ended. The disk would have filled long before the copy was done.

**Cause.** A refusal makes the sender compact the group, in case [deleted data hides in it](S12-full-follower-never-returns.md). Nothing ended that once a snapshot had been accepted, and a snapshot keeps every table that it began with.

**Wrong guess.** We first blamed Pebble's compactions for reads. Those are bounded to 35 times their input, and none ran in a staged scan.

**Fix.** Compactions that only give space back stop while a peer is reading a snapshot of the group, unless the disk is already short.

**Test.** `TestARefusedGroupIsNotCompactedUnderTheNextSnapshot`. Without the fix, 16.8 MB of a group of 24 MiB were held twice.
