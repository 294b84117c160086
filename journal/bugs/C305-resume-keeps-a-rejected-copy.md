# C305. `backup --resume` keeps data from a copy that has since been rejected

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** A backup saved a group from a wrong leader, and failed. The dispute was found and settled, and the resumed backup kept that file.

**Cause.** Only a dispute at the time of the copy was heeded.

**Fix.** A resume copies again each group of which any replica reports a dispute or a verdict.

**Cost.** That includes a group whose dispute was settled before the first run.

**Test.** `TestAnEarlierRunsFileIsNotKeptOnceItsGroupHasHadADispute` covers the rule alone.
