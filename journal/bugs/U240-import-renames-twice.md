# U240. After a lost reply, the import deleted its own copy of a large hash

**State:** fixed. It was never released.

**Found by** a model tester.

**How it showed.** The reply to the transaction that puts a large value in place was lost, and one of the hash's fields expired. The copy vanished, and every later run listed it as deleted in the target.

**Cause.** The key differed again, so the import sent the same `DEL` and `RENAME` under a new ID. The scratch key had been used up, and `no such key` was taken to mean that all of it had expired.

**Fix.** Before another attempt, the import looks whether its scratch key is still there, and otherwise works the write out anew. `no such key` is a success only for a value that has expired.

**Cost.** One `EXISTS` for each such attempt.

**Test.** `TestImport/renames_a_large_value_only_once` in `test/importing`.
