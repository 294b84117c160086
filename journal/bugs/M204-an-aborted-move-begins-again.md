# M204. A move that `--abort` has ended is begun again

**State:** fixed.

**How it showed.** A model tester aborted a move while a second `move-slots` waited for the same source. In 9 of 20 tries the first command moved its slot after all.

**Cause.** The command learnt of an abort only from the reason in the source's record, which the next move clears.

**Fix.** A release leaves a claim of the move's epoch. If that epoch has passed and the slots' claims are older, the command reports an abort.
The tester also read that `--abort` passed over a silent group if any other had a move. It now does so only if the groups that answer hold all the slots.

**Cost.** In that race the reason for the abort is lost.

**Test.** `go test ./internal/admin/moves -run AnAbortIsNoticed`, which failed without the fix. The tester's script passes.
