# U208. Beside other databases, the import said `Verified` though a key was written behind its scan

**State:** fixed.

**Found by** a model that read the manual, which admitted it.

**How it showed.** With `--database 0` and a key in database 3, a key that was written during the last pass was never copied.

**Cause.** A server counts the writes of all its databases together, so [U23](U23-import-verified-too-little.md) left that count unused.

**Fix.** For such a server, the import listens for changes during the pass, and compares the announced keys again.

**Cost.** The source must then allow `CLIENT TRACKING`, as for `--follow`. Changes to consumer groups are not announced, so their readers must still be stopped.

**Test.** `TestImport/notices_a_late_write_beside_other_databases` in `test/importing`.
