# X57. Some rules have no test

**State:** open.

**How it showed.** A model that read the journal of `9e828116` listed these: `Replica.Settled`; the longer roster of [C5](C5-old-cluster-files.md); the sync of a backup's directories ([S3](S3-backup-that-cannot-be-restored.md)); `salvage`'s claim ([O8](O8-second-backup-spoils-the-first.md)); [U21](U21-late-answer-races-discovery.md); the four rules of [L8](L8-deep-buffer-leaves-writes-in-doubt.md); and the two commands of [U19](U19-mend-shuts-a-backup-out.md). No sweep checks that `MOVED` never loops between [hot groups](../hot-groups.md) either.

**Cause.** Each went in without a test that fails when it is taken out.

**What was tried.** Nothing was tried.

**Left to try.** Write a test and a mutant for each.

**Test.** None.
