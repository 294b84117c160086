# S8. A flipped bit in a cached value is served

**State:** partly fixed.

**How it showed.** A bit of a value was flipped in a leader's memory, and clients read the wrong value until the next comparison of stored data.

**Cause.** Values are checked as they come from the disk. Nothing checked them in the cache of hot keys, in a group's buffer of changes, or in Pebble's write buffers and block cache.

**Fix.** Each hot key has a checksum, and one that fails it is dropped and logged (`d6c5ae3`). Each value that the state machine writes gets a CRC-32C of itself and its key, which from level 3 is stored with it (`8f0925f`).
Reads, scans, views, snapshots and `salvage` check it and take it off. No checksum leaves the store, so hashes, digests and backups are as they were.
After an upgrade the older values are rewritten in order of key, and the group's root records how far that has got.

A mismatch ends the process (`e1ce235`, `9262170`), which first hands over its groups (`bfdc42d`). The next process reads the value anew from a table or from the log. If the changed value had already been
written to a table, that process finds it wrong as it starts, by the key that the first noted in a file (`6a65f86`), and only then condemns the replica's data. `salvage` leaves such a value out and names it, and reads
`damaged-group-*` too (`b00a8db`). It refuses only if the value is one without which no group can run: its counters, its level, or an entry of its queue of removed collections.

The index of the rows in memory had no check either, and no comparison looked at it. A bit there could hide a key, or uncover its older value in Pebble. Each slot now has a bit of parity, which is checked wherever a slot is searched or moved, and a fault ends the process.
`TestAFlippedBitInTheIndexHidesNoRow` flips every bit of 64 slots in turn, and fails without that. It costs one count of bits for each slot that is probed, which was not timed.

What is left is a bit that flips in a key, or in the structures by which Pebble finds one. A scan that meets such a key fails its checksum, but a `Get` finds nothing, or an older value, and so has nothing to check.
No check on one machine can cover a fault in a register, or in a reply on its way out. Three cures were tried on a real store, and none was kept.

*Checking the neighbours.* A checksum covers its key, so after a miss an iterator checked the pairs on either side of the missing key, and that it did not find the key itself. In each of six layouts, 500 random
bits of 500 keys were flipped one at a time, and all those keys were read after each. Every flip gave a wrong answer without the check. These are the shares of flips whose wrong answers were all caught:

| The flipped key is in | Checked after a miss | Checked after every read |
| --- | --- | --- |
| A write buffer, with no table | 98% | 98% |
| A write buffer, above a table of 5,000 other keys | 50% | 50% |
| A write buffer, above an older value | 0% | 52% |
| A cached block of the only table | 100% | 100% |
| A cached block, above a table of other keys | 96% | 96% |
| A cached block, above an older value | 0% | 98% |

An older value is no miss, and has a right checksum. And a flipped key keeps its place in its own skip list or block, but an iterator merges all of those by the key's new name, so a sound key of another table
is often nearer. The shares flatter the check, since only the bytes that belong to one live key were flipped. A tombstone has no checksum, so a flip in its key brings a deleted value back unseen. Nor does
any checksum cover sequence numbers, links, or the filters and indexes of tables. The check added 3 to 4 µs to a miss of 1 to 2 µs. It cannot use the filters, so a cold miss would wait for the disk at every level.
Among 200,000 deleted keys one check took 24 ms, which would bring [S11](S11-deleted-fields-hold-a-group.md) to every read of an absent key.

*Doing without the block cache.* Pebble then checks a whole block at every read, which covers its keys, tombstones and filters. With three million keys at a depth of five tables, a read took 53 to 57 µs in place of 6.
At that pace the 10,000 keys of one command hold a group for half a second, which the meter does not allow for. It leaves the write buffers as they were. And it moves the blocks to the system's page cache,
where a flipped bit looks like a damaged table, and so condemns a replica whose disk is sound. That is so already for a block that Pebble reads.

*Checksums inside Pebble.* [A patch](../spikes/checksums-inside-pebble.patch) to Pebble 2.1.7 gives each node of a skip list a checksum, which every search and iterator checks, and checks a cached block at each use. The marked test's flip was then caught.
A hot read of a million keys took 3.8 µs in place of 2.4 to 3.7, on a busy machine. But a flipped bit in a link still hid a key unnoticed, at 53 of 499 nodes, and the patch covers neither the lists of tables nor the cache's own index.
It would also take a fork of Pebble, so it was not kept. No further check can close the bug, since a bit may flip between any check and the use of what was checked.

*Asking other replicas* is the only design that closes it. [S21](S21-spoilt-clock-refuses-applied-writes.md) has that patch, and why it failed. It was not run against a flipped key, since it breaks promise 5 whatever it catches. No fix is left to try.

**Cost.** Four bytes for each stored pair, and one checksum for each read and write, whose time was not measured. An upgraded node rewrites all its data once, at 4 MiB/s, and until then its older values are unchecked.
The rewrite pauses while less than 2 GiB, or a quarter of a smaller disk, is free.
A changed value takes its whole node down until a supervisor or an operator restarts it. Values that have reached a table cost one such restart before the replica is rebuilt, or at most one each if the disk had no room to note a key.
A group with only one replica has no peer to rebuild it from then, as after other damage on the disk.

**Test.** `go test ./internal/storage -run 'AFlippedBit|Checksum'`, and on real nodes `go test ./test/operations -run AFlippedBitOnTheLeader`, which is the first reproduction. Those for hot keys, for Pebble's memory
and for real nodes were seen to fail without their fix. `go test ./internal/admin/backup` covers `salvage`. `go test ./internal/server -run AFailedNodeHandsOver` covers the hand-over, and was seen to fail without it. In the logs of the
test on real nodes, the group had a new leader after 3.3 s without it, and after 2 ms with it. `TestAFlippedBitInAKeyDoesNotHideItsValue` shows what is left, and is marked as expected to fail.

**Review, by models.** Two reviewers read the fix for hot keys, and found no fault but that it was partial. A third read the stored checksums, and ran 25 random histories on one store that mixed the rewrite with writes, deletes, range deletes,
snapshot installs, and old values that end in a right checksum. Of 91 power cuts in them, 34 fell inside the rewrite, and no value was lost or changed. Drops, `salvage`, restores and a cut during the raise were only read.

That reviewer found one fault. On a disk of 32 MiB that was two thirds full, the rewrite took so much space that the disk was at times too full for clients' writes. It now stops while twice the reserve is still free,
and has its old copies compacted away (`5d46273`). `go test ./internal/storage -run 'AddingChecksums(Stops|Gives)'` was seen to fail without each half of that.

That reviewer also made two findings by reading, and both were real. A mismatch used to condemn the replica at once, so a passing fault in the block cache or a write buffer cost a group its only copy, or its
last sound one. And `salvage` stopped at the first mismatch. `go test ./internal/storage -run CostsNoData` and `TestSalvageSavesAllButAChangedValueAndNamesIt` were seen to fail without their fixes.

A fourth reviewer tried to break those two fixes, and found one fault. A later process condemned the data only if it met the very same value, so a fault that had put many wrong values into a table could end
one process for each. Now a starting process reads the noted key itself (`6a65f86`). `go test ./internal/storage -run ManyFlippedBits` was seen to fail without that.
With no room even for the empty file, the read waited and returned nothing, the store still closed, and the next process had the right value.
The reviewer added the hand-over's test (`4e7fbb0`), in which the leader of three nodes meets a write error. A node that has no request in hand may end before it has handed over, and its groups then hold an election, as after a crash.
What a failed node can still answer or acknowledge, faults on all replicas at once, and `salvage` were only read, and no fault was found. No salvaged backup was restored.
Another reader only read `5d46273`, and found no fault in what is stored. They note that a disk which hovers at the limit has a whole group compacted after each short spell of rewriting. That was not measured.

**What a user would see.** A read misses a key, or finds an older value of it, until the next comparison of stored data.

**What it takes, and how often.** Faulty memory on the answering node changes a key or an index; only values have checksums in memory. This is rare, and ECC memory prevents most of it.
