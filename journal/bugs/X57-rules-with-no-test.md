# X57. Some rules have no test

**State:** partly fixed.

**How it showed.** A model that read the journal of `9e828116` listed these: `Replica.Settled`; the longer roster of [C5](C5-old-cluster-files.md); the sync of a backup's directories ([S3](S3-backup-that-cannot-be-restored.md)); `salvage`'s claim ([O8](O8-second-backup-spoils-the-first.md)); [U21](U21-late-answer-races-discovery.md); the four rules of [L8](L8-deep-buffer-leaves-writes-in-doubt.md); and the two commands of [U19](U19-mend-shuts-a-backup-out.md). No sweep checks that `MOVED` never loops between [hot groups](../hot-groups.md) either.

**Cause.** Each went in without a test that fails when it is taken out.

**Fix.** Five now have a test, and each test was seen to fail with its rule taken out.

| Rule | Test | How it failed |
| --- | --- | --- |
| `Replica.Settled` | The script `durable_settled`, with two mutants | `throughout 500ms n2 not settled: the claim is false` |
| The longer roster | `TestARosterBeyondTheClusterFileHoldsUpVotersInDoubt`, with a mutant | `a leader was elected` |
| A backup's directories | `TestABackupSyncsTheDirectoriesThatItMakes` | The outermost `was not synced` |
| The claim of `salvage` | `TestSalvageKeepsABackupOutOfItsDirectory` | A rival took the directory |
| The refusal of `mend-slots` | `TestLostGroupsAreRestoredWhileTheOthersServe` | The mend went ahead |

The last also demands `doctor`'s advice, which was not taken out. The two on real processes passed eight times, and four more with the race detector.

**What is left.** L8's four rules and the loop between hot groups have no test. U21 needs none, since the late answer's goroutine now belongs to a function that takes the description by value, and never writes to it.

**What a user would see.** Nothing is known to go wrong. A change could break one of these rules unnoticed.

**What it takes, and how often.** The bug's file lists them.
