# H1252. `restore-groups` loses writes that its backup holds

**State:** fixed.

**Found by** a tester, which was a model, on eleven real nodes of 0.5.0.

**How it showed.** A backup began while acknowledged `MSET`s had yet to be returned to their lender. That group was later lost, and restored from the backup. The command said "done", and 20 to 48 of 48 keys lacked their last write. A whole `restore` of the same backup had them all.

**Cause.** Such a write is in the backup as a loan in the lender's file and an outcome in the home's. The command delivered the loan as it was. The restored group then asked the living home, which had long forgotten the outcome, and so called the command void.
It is the twin of [H850](H850-restore-tags-drops-the-lent-half.md), whose fix reached only `restore-tags`.

**Fix.** Before it delivers a file's slots, the command reads the outcomes of their open loans from the homes' files, and applies the Returns to a copy of the file (`backup/settled.go`). A loan with no outcome in the backup is still left to its home, which may have committed it since.

| Rejected | Why |
| --- | --- |
| Send the Returns once the slots are adopted | They race with the new group's own Cancel, and an interrupted command would lose them. |
| Store the outcome in the lender's slot, as if that were the home | A loan and an outcome of one slot and deal have one key. |
| Plant the outcome at the living home | That needs a new step, and a cluster that has lost a group cannot be finalized. |
| Load the slots as `restore-tags` does | That regroups them, which changes their TTL clocks a second time. |

**A fault in the first fix.** A second tester, also a model, found that a living group's missing or damaged file now stopped the restore for good, with an error that named no file. The command still refuses, since it cannot prove that it has those writes.
It now names the file, and `--drop-unfinished` does without it.

**Cost.** The check of each lost group's file now decodes it. If it has open loans, the files of their homes are read too, and if one has an outcome, the file is loaded into the temporary directory.

**Test.** `TestALostGroupGetsTheWritesThatItsBackupHoldsOnlyAsOutcomes` in `internal/admin/backup`, at levels 6 and 7. With the Returns left out it said `3 loans are open`. The tester's script passes.
