# A1408. `RESTORE` refuses what `DUMP` gave

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** The manual allows payloads of 1 MiB. `DUMP` answered, and `RESTORE` refused, for a sorted set of 20,000 members (269 KB), a set or hash of 40,000, and a list of 60,000. With 10,000 all worked.
Someone who dumps a key and deletes it cannot put it back that way.

**Cause.** `dumpKey` checks only the bytes. `RESTORE` is also bound by the limit on work, and by 65,536 elements.

**What to try.** Have `DUMP` refuse by the same bounds, or have `RESTORE` build whole pages, which is less work than adding each member. Nothing was tried.

**Test.** `TestRestoreTakesWhateverDumpGives` in `internal/kv` is expected to fail.
