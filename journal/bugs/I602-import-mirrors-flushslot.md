# I602. The import deletes its copies after `CLUSTER FLUSHSLOT`

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** All 2,000 copies of a followed slot were deleted, and the import verified.

**Cause.** The fix of [X11](X11-import-mirrors-a-flush.md) named four commands that break a source's history, and took every other for harmless.

**Fix.** The list is turned round. A write or an administrator's command that names no key is a break, unless it is known to drop nothing.

**Cost.** `CLUSTER SETSLOT` is now a break, since a primary drops the keys of a slot that is taken from it. So a resharding under load stops a following import, as a failover does.

**Test.** `TestImport/mirrors_no_command_that_may_drop_keys` in `test/importing`.
