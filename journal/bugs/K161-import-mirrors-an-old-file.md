# K161. The import deletes its copies when a primary with a replica restarts from an old file

**State:** fixed.

**How it showed.** In a model's review, with Redis 7.0 and one replica. The primary saved one key and then took 1,000 more, which `import --follow` copied. It was killed, and came back with the one.
The import deleted the 1,000 from Holdfast, said `Verified` and exited with 0. The manual says that it stops and keeps them.

**Cause.** The guard of [U22](U22-import-mirrors-an-emptied-source.md) passes over a server that remembers a known replication ID, which it takes for a promoted replica.
But a primary that has a replica saves that ID in its RDB file, and remembers it after a restart. U22's test had no replica.

**Fix.** The ledger records each primary's run ID together with its replication ID. Every new process is then checked for loss.
So is a promoted replica: if most of its copied keys were deleted since the import last looked, that now takes `--new-source`.

**Test.** `TestImport/keeps_what_an_old_file_of_a_primary_lacks` fails without the fix.
