# H1403. Full disks refuse reads across slots

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** With 22 MiB left of a reserve of 32, `EVAL_RO` and a transaction of two `GET`s get `OOM` if they span slots. In one slot they work, and so does a `DEL` across slots.

**Cause.** Such a read is logged, and its reply is stored for a while. So it counts as a rewrite (`growth` in `kv/deal.go`).

**What to try.** Store no reply for a Run that only reads, since it may safely be begun again. It could then go on for as long as deletions do. Nothing was tried.

**Test.** `TestFullDisksServeAReadAcrossSlots` in `internal/sim` is expected to fail.
