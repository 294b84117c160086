# I604. The import reads each key of another Holdfast once for each node

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** It reported "2000 of 385 keys".

**Cause.** Each node in the slot map was scanned as a primary of Redis is, but any node scans the whole cluster. Holdfast also shows no history, so its flush would have been mirrored.

**Fix.** Such a source is read as one server, and counted by `DBSIZE ALL`. A copy is replaced only with `--new-source`, and `--follow` is refused with the reason.

From level 6 its deadlines of relative TTLs are estimates, and moves of 4 to 15 ms stopped the import in most runs. Deadlines of such a source therefore count as the same within 250 ms.

**Cost.** A copy's TTL may end up to 250 ms apart from the source's.

**Test.** `TestImport/from_another_Holdfast` in `test/importing`.
