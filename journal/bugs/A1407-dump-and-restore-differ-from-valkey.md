# A1407. `DUMP` refuses a hash with no TTL, and `RESTORE` takes bad payloads

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** `DUMP` refuses a hash whose only TTL was removed by `HPERSIST`, or whose only such field has expired. `RESTORE` stores a payload of version 999, and a set that has a member twice. Valkey does the opposite in each case.
Listpacks with a wrong count, and sets of integers that are out of order, are taken too. The key that is stored is sound.

**Cause.** `dumpKey` goes by the key's kind, which never changes back. `rdb.Read` ignores the version on purpose, and only sorted sets are checked for repeats.

**What to try.** Dump a hash that has no deadline left, and refuse repeats. The second changes a write's reply, and so needs a level. Nothing was tried.

**Test.** `TestDumpTakesAHashThatHasNoTTLLeft` and `TestRestoreRefusesASetWithAMemberTwice` in `internal/kv` are expected to fail.
