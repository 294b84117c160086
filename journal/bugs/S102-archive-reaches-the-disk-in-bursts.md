# S102. The archive reaches the disk in bursts that stall the log

**State:** fixed.

**How it showed.** In a bulk load on disks limited to 125 MiB/s, one follower fell behind. The logs of the other two nodes then stood still again and again, for 5 to 21 s, and their leaders handed over. No answer was wrong.

**Cause.** Nodes [archive](../archive.md) the entries that a member lacks, and those files are never synced. Linux kept them in its page cache for half a minute, and then wrote them all at once, ahead of the log's syncs.
So the pace at which a node writes its archive never reached the disk. The lab's slow disk has no page cache, and could not show that.

**Fix.** Each 512 KiB of the archive is handed to the disk when it is written, as those of tables and spools already were.

**Cost.** Files that would have been deleted within half a minute are now written too. Each group may still leave 512 KiB in the page cache. [The journal](../slow-disks.md) has the figures.

**Test.** `go test ./internal/storage -run TheArchiveGoesToTheDisk`.
