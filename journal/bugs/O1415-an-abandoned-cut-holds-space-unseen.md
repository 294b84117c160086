# O1415. An interrupted backup holds space for 12 hours, and nothing shows it

**State:** open.

**Found by** a model that read the journal, which admitted it in [one-cut](../one-cut.md).

**How it shows.** Every replica keeps its data as of the backup's cut, so a disk may need twice the data. Neither `doctor` nor a metric says why. A disk that is nearly full gives the cut up.

**Cause.** The cuts are known only to `node/cuts.go`, which cannot tell a backup that has died from a slow one.

**What to try.** List them in the status, with their ages. Have the backup renew its cut, and end one that has not been renewed for some minutes. That would shorten the time in which `--resume` keeps the cut. Nothing was tried.

**Test.** `TestANodeNamesTheBackupWhoseCutItHolds` in `internal/server` is expected to fail.
