# M32. After a loss is accepted across a move, slots have no owner or two

**State:** partly fixed.

**How it showed.** A model that tested from outside put all the disks of a source, or of a target, back to before a move, and ran `vouch --accept-loss`. `DBSIZE`, backups and later moves then failed for ever, and `doctor` said nothing.
A target that had gone back took writes for the slots until its next move, and then refused them. No release had it.

**Cause.** A move is a promise between two logs, and the operator had let one of them break it. Nothing looked for that, and nothing could undo it.

**Fix.** `doctor` reports records that contradict each other, and `move-slots` refuses to go on from them. `mend-slots` halts every move, and then gives all groups one table at a new epoch. It is not automatic, since it deletes a copy.
The first version also gave away, empty, the slots of an unfinished `restore-groups`. That now takes `--no-restore`.

A model that audited the journal pointed out that the earlier owner still gave old answers until the mend, and acknowledged writes that the mend deleted. Since [M203](M203-a-target-serves-a-slot-empty.md)
it refuses the slots as soon as its node hears of the move, which any node that knows of it tells it on contact.

**What is left** is the time until then, which is long if all those nodes are down or cut off. `TestASourceThatHasForgottenAMoveWaitsWhileNoNodeCanRemindIt` shows it, and is expected to fail.
The fix that is left to try is to record an accepted loss in each group's log, and serve no slot until every other group has shown its claims.

**Cost.** Between the loss and the mend, the slots may fail. Of writes to a slot with two owners, only the later owner's are kept. A mend counts each group's keys in one entry.

**Test.** `go test ./test/operations -run SlotsAreMended`, and `go test ./internal/kv -run AMend`. Neither the model nor the simulator has a mend.

**Review.** The model that wrote moves fixed it. Nobody else has read the fix.
