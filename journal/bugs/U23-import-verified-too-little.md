# U23. The import said `Verified` with data missing

**State:** fixed by e5802c59. A model tester showed the long listpack on 9e828116 too, where a hash of 34,000 fields became one of 32,768.

**How it showed.** It exited with 0 in four cases: a key lay on a node that was being given its first slot; a key was written behind the last scan; a file had a listpack of 65,536 elements;
and, by reading the code, a file was the base of an append-only log.

**Cause.** `CLUSTER SLOTS` omits a node with no slot. A pass that finds no difference does not show that the source stood still. The parser stops at a listpack's count, which ends at 65,535. A base file looks like any other.

**Fix.** `CLUSTER SHARDS` finds such nodes. A pass counts only if the slots, the run IDs and the counts of writes stayed the same; the count is not used on a replica, or beside other databases.
The base file is refused, and since [U40](U40-import-misreads-a-cell-of-16383-bytes.md) the long listpack is read whole.

**Test.** `testHalfMovedSlot`, `testBusySource` and `testIncompleteFiles` in `test/importing`.
