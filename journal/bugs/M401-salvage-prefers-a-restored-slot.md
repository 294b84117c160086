# M401. `salvage` takes released slots from a backup that has older data for them

**State:** fixed. No release had it in this form.

**Found by** a model tester, on real processes.

**How it showed.** A source was lost just after a release. `restore-groups` gave the slots to a new group from an old backup, and the operator took a new backup and salvaged into it. The result had the old value, and `salvage` said that the backup had the slot from after its move.

**Cause.** The fix of [S243](S243-salvage-leaves-out-released-slots.md) took any later claim for a descendant of the move. A restore and a mend make later claims too.

**Fix.** The backup's slot is used if its claim is the move's own. A later one counts only if no file of the backup records a mend since, and its epoch has not leapt as a restore's does. Otherwise the copy's slot is used, as its other slots are, and `salvage` says to keep the backup.
`restore-groups` keeps the old rule. Its source is alive and has had no mend, and it restores a released slot only from a backup that is later than the release.

**Cost.** With such a claim, every file of the backup is read once more. After a restore or a mend that had nothing to do with the slot, the copy's older data may be chosen. The backup still has the newer.

**Test.** `TestSalvageTakesReleasedSlotsFromWhicheverHasThemLater` in `internal/admin/backup` failed without the fix with "the released slot should come from the copy". The tester's script showed the bug before, and not after.
