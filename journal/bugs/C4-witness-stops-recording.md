# C4. A witness's record stops for good once its peer has rebooted

**State:** fixed.

**How it showed.** A node that had once been rebooted returned to a machine that it had left, where its old directory and seal still were.
With two laggards that had restarted, it elected a leader without an acknowledged write.

**Cause.** A witness recorded a count only when it had risen by half. A start without a seal makes the count jump to the clock's
microseconds, and half of that takes 28 years.

**Fix.** The rise is measured from the first count heard from the present process, so a new process is recorded at once (`94c98b1`). The
record also catches up once a minute (`bb7f8ba`).

**Cost.** About 40 small writes for each process of a peer, and one a minute while the peers write.

**Test.** `go test ./internal/core -run TestScripts/disk_wrong_seal_rebooted`, which fails at `f3c4fdb`, and `go test ./internal/guard -run
TestTheRecordLags`. The first reproduction was run again, and holds.

**Review, by a model.** One reviewer found it sound, but noted that the record still lagged by a third of all the syncs since the two nodes met. A
second added the bound of a minute.
