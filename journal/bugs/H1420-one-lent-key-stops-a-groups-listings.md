# H1420. One key that is lent to a dead group stops `SCAN`, `KEYS` and `DBSIZE`

**State:** open.

**Found by** a model that read the journal, which admitted it in [loans](../loans.md).

**How it shows.** A command's home loses its majority while a key of a healthy group is lent to it. That key gets `TRYAGAIN` until the home is back, and so does every listing of the healthy group.

**Cause.** Only the home knows whether the command has committed, so the key itself must wait. No fix is possible for that. A listing waits for all older loans, whatever their keys.

**What to try.** Have a page wait only for the lent keys that are in its range and match its pattern. `DBSIZE` and `FLUSHALL` would still wait. Nothing was tried.

**Test.** `TestAGroupCanBeListedWhileOneKeyIsLentToAHomeThatIsDown` in `internal/sim` is expected to fail.
