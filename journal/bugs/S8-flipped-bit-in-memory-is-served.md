# S8. A flipped bit in a cached value is served

**State:** partly fixed.

**How it showed.** A bit of a value was flipped in a leader's memory, and clients read the wrong value until the next comparison of stored data.

**Cause.** Values are checked as they come from the disk. Nothing checked them in the cache of hot keys, and nothing does in Pebble's write buffers or block cache.

**Fix.** Each hot key has a checksum, and one that fails it is dropped and logged (`d6c5ae3`). Pebble's memory, which is four times as large, stays unchecked, and Pebble offers no way to check it.

What is left to try is a checksum stored with each value. `Group` would append a CRC-32C of key and value as it writes, and check and strip it in `Get`, scans, views and snapshots.
A mismatch would condemn the replica's data like a damaged table. That changes stored bytes, so it needs a new level, and a mark on each value that tells the old form from the new.
No check on one machine can cover a fault in a register, or in a reply on its way out.

**Cost.** One checksum for each read and write of a hot key, whose time was not measured. It takes no memory.

**Test.** `go test ./internal/storage -run TestAFlippedBitInAHotKey` is the reproduction, and was seen to fail without the fix.
`TestAFlippedBitInPebblesMemoryIsNeverAnswered` (`e399601`) shows the rest every time, and is marked as expected to fail.

**Review.** Two reviewers read the fix, and found no fault but that it is partial.
