# S205. A transaction of `HSCAN`s holds a group's reads for ten seconds

**State:** fixed.

**Found by** a model tester.

**How it showed.** Just after 28,000 fields of a hash were deleted, a transaction that only read had 3,000 `HSCAN`s of it. `GET`s of other keys took 11.7 s, at every node.

**Cause.** The pages of reads had a scan of their own, which neither noted nor jumped over runs of deleted keys as [S11](S11-deleted-fields-hold-a-group.md)'s fix does. Each page passed 25,000 of them for the price of one scan.

**Fix.** There is now one scan, and a page is that scan with a limit on its steps. So pages jump over known runs, and a read gives up after 4 ms among unknown ones, however many pages it has.

**A first fix was not enough.** The `GET`s then took 10 ms, but the transaction itself still got `TRYAGAIN`. Its rehearsal, which runs on another goroutine and cannot use the notes, passed the run 3,000 times. A rehearsal now scans no more once it has met a run that it could not pass.

**Cost.** A cold read behind such a run fetches its later ranges itself.

**Test.** `TestPagesDoNotPassDeletedKeysAgainAndAgain` in `internal/storage` and `TestAPrefetchEndsAtALongRunOfDeletedKeys` in `internal/kv` failed before the fix. In the tester's script the transaction is now answered, and no other command took over 30 ms.
