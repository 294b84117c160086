# X11. The import deleted its copies when the source was flushed or restarted empty

**State:** fixed.

**Found by** a model that read the manual, which admitted it.

**How it showed.** After `FLUSHALL` on a followed source, Holdfast was empty too.

**Cause.** Any key that the source lacked was taken for deleted. [U22](U22-import-mirrors-an-emptied-source.md) closed the form with a restart.

**Fix.** A server's history now includes its counts of flushes, swaps and evictions. The import asks for it between reading a key and replacing the copy. If the counts have changed and any copied key is missing, it stops until it is given `--new-source`.

**Cost.** One `INFO` for each batch that replaces copies. A flush that was meant takes that flag.

**What is left.** A server that restarts or fails over with most of its keys is still mirrored. A reader cannot tell what it lost from what its clients deleted meanwhile, and those clients go on from its state.

**Test.** `TestImport/keeps_what_the_source_has_evicted_or_flushed` in `test/importing`.
