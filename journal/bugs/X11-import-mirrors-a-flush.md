# X11. The import deleted its copies when the source was flushed or restarted empty

**State:** fixed.

**Found by** a model that read the manual, which admitted it.

**How it showed.** After `FLUSHALL` on a followed source, Holdfast was empty too.

**Cause.** Any key that the source lacked was taken for deleted. [U22](U22-import-mirrors-an-emptied-source.md) closed the form with a restart.

**A first fix, which fell short.** It stopped for a flush or an eviction under the same run ID, and for a restart that lost over half of the keys. A model tester then had evictions mirrored through a replica, and through a clean restart (392 and 530 copies deleted, with `Verified`). `CONFIG RESETSTAT` hid a flush, and a restart's smaller losses were mirrored by design.

**Fix.** One rule replaces those cases: a copy is deleted or replaced only if the source's history has had no break since the two were the same. A history is a server's run ID, its counts of flushes, swaps, evictions and resets, and the same for a replica's primary. The import asks for it between reading a key and replacing the copy. After a break it compares every copy, and any difference but expiry stops it until it is given `--new-source`. A changed value counts too, since a server that restarts from an old file loses writes as well as keys.

**Cost.** One `INFO` for each batch that replaces copies, and one more of a replica's primary. A break under load nearly always stops the import, even if nothing was lost, as with a planned failover, a new primary or a flush of another database. Redis shows a reader nothing that tells these apart.

**What no reader can see.** A second `CONFIG RESETSTAT` that takes as many microseconds as the first, if the server then runs more commands than before while the import is not looking. The state of 9e828116 has no history: see [U241](U241-import-misreads-the-last-state.md).

**Test.** `TestImport` in `test/importing`: `keeps_what_the_source_has_evicted_or_flushed`, `mirrors_no_loss,_however_it_is_hidden`, `keeps_what_a_replica's_primary_has_evicted` and `goes_on_after_a_break_that_lost_nothing`.
