# S8. A flipped bit in a cached value is served

**State:** partly fixed.

**How it showed.** A bit of a value was flipped in a leader's memory, and clients read the wrong value until the next comparison of stored data.

**Cause.** Values are checked as they come from the disk. Nothing checked them in the cache of hot keys, in a group's buffer of changes, or in Pebble's write buffers and block cache.

**Fix.** Each hot key has a checksum, and one that fails it is dropped and logged (`d6c5ae3`). Each value that the state machine writes gets a CRC-32C of itself and its key, which from level 3 is stored with it (`8f0925f`).
Reads, scans, views, snapshots and `salvage` check it and take it off. A mismatch condemns the replica's data, like a damaged table. No checksum leaves the store, so hashes, digests and backups are as they were.
After an upgrade the older values are rewritten in order of key, and the group's root records how far that has got.

What is left is a bit that flips in a key, or in the structures by which Pebble finds one. A scan that meets such a key fails its checksum, but a `Get` finds nothing, or an older value, and so has nothing to check.
Only a second, independent lookup for every read could show that, and none has been tried. No check on one machine can cover a fault in a register, or in a reply on its way out.

**Cost.** Four bytes for each stored pair, and one checksum for each read and write, whose time was not measured. An upgraded node rewrites all its data once, at 4 MiB/s, and until then its older values are unchecked.
The rewrite pauses while less than 2 GiB, or a quarter of a smaller disk, is free.
A bit that flips in the block cache costs a rebuild of the replica, although its disk is sound. A group with only one replica has no peer to rebuild it from, as after damage on the disk.

**Test.** `go test ./internal/storage -run 'AFlippedBit|Checksum'`, and on real nodes `go test ./test/operations -run AFlippedBitOnTheLeader`, which is the first reproduction. Those for hot keys, for Pebble's memory
and for real nodes were seen to fail without their fix. `TestAFlippedBitInAKeyDoesNotHideItsValue` shows what is left, and is marked as expected to fail.

**Review.** Two reviewers read the fix for hot keys, and found no fault but that it was partial. A third read the stored checksums, and ran 25 random histories on one store that mixed the rewrite with writes, deletes, range deletes,
snapshot installs, and old values that end in a right checksum. Of 91 power cuts in them, 34 fell inside the rewrite, and no value was lost or changed. Drops, `salvage`, restores and a cut during the raise were only read.

That reviewer found one fault. On a disk of 32 MiB that was two thirds full, the rewrite took so much space that the disk was at times too full for clients' writes. It now stops while twice the reserve is still free,
and has its old copies compacted away (`5d46273`). `go test ./internal/storage -run 'AddingChecksums(Stops|Gives)'` was seen to fail without each half of that.
Another reader only read `5d46273`, and found no fault in what is stored. They note that a disk which hovers at the limit has a whole group compacted after each short spell of rewriting. That was not measured.
