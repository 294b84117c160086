# S4. One unreadable sector keeps a node from ever starting

**State:** fixed.

**How it showed.** An injected `EIO` anywhere in `log/`, even in a segment that nothing needs, or in `COPIES-N` or `IDENTITY`, ended every start. The operator could only wipe the node.

**Cause.** A start passed read errors on, though a failed checksum in the same place costs little or nothing.

**Fix.** The file is read twice, and then taken for damaged (`da47497`). That also covers `IDENTITY`, and a segment that cannot be opened (`c398f6d`).
Between the two reads the disk must read another segment of the log. If it reads none, the start ends and sets nothing aside (`21409b1`). Pebble's own files now get the same two tries.
So do the tables, and the files that hold the evidence of an old disk (`e30b9ba`). While the node runs, a table is read twice, but the log is not tried in between.

**Cost.** An error that outlasts both reads, 100 ms apart, and spares some segment, costs what damage would even if it then passes. A segment that the kernel has cached counts as spared.
A node whose every segment is unreadable does not start until it is emptied. In the last segment that is the node's trust and the end of its log. In `IDENTITY` it is the
log and the data, which are set aside and not deleted. A directory that cannot be listed still ends the start. A read that meets a lost sector of a table takes 100 ms longer.

**Test.** `go test ./internal/storage -run 'TestAnUnreadableFile|TestAnUnreadableIdentity|TestASegmentThatCannotBeOpened|TestReadsThatFailForAWhile|TestOneFailedReadErases|TestReadsOfTablesThatFail'`. The first is the first reproduction. Each was seen to fail without its fix.

**Review, by a model.** One reviewer found by reading that `da47497` left out `IDENTITY` and the opening of a segment. A second showed both, and wrote `c398f6d`.
A third started a node once on a disk that failed every read with `EIO`, and again on the mended disk. Its log and data had been set aside, where before `c398f6d` the first start would just have ended.
Failing only the log's reads cost the log in the same way, and one failed read of Pebble's manifest already cost all the data. Nodes that share storage could all meet this at once.
That reviewer wrote `21409b1`. `EMFILE`, `ENOMEM` and `EACCES` end a start and are not taken for damage; that was read, and not run.

A fourth failed each of a start's reading calls in turn, about 90 of them, in the store alone. Two kinds cost something. One failed read of `DOUBT` erased for good the node's skips, and its knowledge that its disk was old,
which [C2](C2-known-old-disks-elect.md) and [K4](K4-restarted-witness-and-vouch.md) rely on. One failed read of a table set its group's data aside. A test then showed that the record of the peers' counts was dropped in the same way.
That reviewer wrote `e30b9ba`. With it, none of those calls costs anything. No lost write was staged from these faults. A file of evidence that stays unreadable is still taken for empty, which is [S19](S19-unreadable-evidence-is-forgotten.md).

A fifth read `e30b9ba`, and tried it in the store alone. A disk that began to fail every read at `DOUBT`, or at one of five reads of tables during a start, cost nothing once it was mended. Nor did one that failed `DOUBT` and the log.
They confirmed the limit above: if both reads of `DOUBT` fail while the log can be read, the node forgets for good that its disk is old. They did not fail the reads of a running node.
