# M407. `restore-groups` leaves out slots whose earlier owner went back

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it.

**How it showed.** A slot moved, took a write and was backed up. Its earlier owner went back to before the move, and its new owner was lost. The command restored the lost group's other slots, and after the mend the key had a value from before the backup.

**Cause.** The command went by the living groups' own claims alone.

**Fix.** It also restores a slot if the nodes' tables give it to a lost group at a later epoch, and the backup has it from such an epoch. If the backup is older than the move, the living copy stays. It names those slots, and asks for the mend.
The backup's claims alone will not do, since the backup may be of the cluster that this one was restored from.

**Cost.** The files with those slots are read once more. If no running node knows of the move, the living copy stays.

**Test.** `TestASlotWhoseEarlierOwnerWentBackIsRestoredIfTheBackupIsLater` in `internal/admin/backup` failed without the fix with "it would give the slots 8192-16383". The tester's script no longer shows the bug.
