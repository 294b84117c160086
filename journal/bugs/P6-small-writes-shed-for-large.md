# P6. Small writes are shed for others' large ones

**State:** fixed.

**How it showed.** While 24 connections wrote values of 1 MiB, 6 to 7% of the writes of 8 bytes got `TRYAGAIN`.

**Cause.** The rule that sheds large writes when commits are late was applied to every write.

**Fix.** A small write is spared while large writes are the greater part of what waits to commit, and the small ones come to less than 512 KiB (`6ba2006`, `580c4cd`).

**Cost.** A leader holds up to 512 KiB more of uncommitted writes in each group.

**Test.** `go test ./internal/core -run TestAFloodOf`. The test of large writes was seen to fail with both commits reverted, and that of small writes with only the second reverted.
The first reproduction held twice with `6ba2006`. It was not run again for `580c4cd` alone.

**Review, by models.** A review (Y2) found that `6ba2006` judged by the mean size of the entries. Small writes share entries, so a flood of them was never shed, and 15,044 of 20,000 ended as `UNKNOWN`.
`580c4cd` counts the bytes of large writes instead. A second reader read that, and found nothing.
