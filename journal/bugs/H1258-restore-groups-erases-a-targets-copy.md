# H1258. `restore-groups` erases a living group's newer copy of the lost slots

**State:** fixed.

**Found by** a tester, which was a model, on real nodes of 0.5.0.

**How it showed.** A group lost all its disks while its slots were moving away. The target had all 1,000 keys that were written since the backup. The command named no copy, deleted that one, and said "done".

**Cause.** It dropped every open import from a lost group, to clear away an interrupted run of its own. It did not tell those from a real move's. [M202](M202-a-mend-deletes-the-only-copy.md) was the same mistake in the mend.

**Fix.** A restore's imports have epochs above the revision at which their source was given up, and a move's are below. The slots of a move's import are now left out of the restore, and both the trial and the real run say so. The real run then ends with an error.
The operator keeps the copy by a mend, or deletes it by `--drop-unfinished`.

**Why there is a flag.** The copy may have every key or hardly any, and the backup may be a minute or a week old. To merge them would bring deleted keys back, and tear transactions. A replica can be set aside only whole, and this one's group is serving.

**Cost.** Those slots have no group until the operator has chosen.

**Test.** `TestARestoreLeavesAMovesUnfinishedCopyToTheOperator` in `internal/admin/backup`. It names the new option, so it cannot be built without the fix. On eleven real nodes the mend kept 1,000 of 1,000 keys, and the flag gave the backup's; `doctor` was silent after each.
