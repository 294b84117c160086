# S24. A flood of large writes to 120 groups can take a node past 1 GB

**State:** open.

**How it showed.** `TestAPipelineThatWouldWriteGigabytes/120_groups`, with `--cache-size 192`, peaked at 1,074 MB in one run and 884 MB in another. Its limit is 1 GB. It passed its one run at `fb9de24`.

**Cause.** It has not been traced. [Rows that wait to be written](../rows.md) are the first suspect, since they are new.

**Test.** That one, in `test/heavy`. It is not marked, since the bug is probably not an old one, and so it can fail the full run.
