# M32. After a loss is accepted across a move, slots have no owner or two

**State:** fixed.

**How it showed.** A model that tested from outside put all the disks of a source, or of a target, back to before a move, and ran `vouch --accept-loss`. `DBSIZE`, backups and later moves then failed for ever, and `doctor` said nothing.
A target that had gone back took writes for the slots until its next move, and then refused them. No release had it.

**Cause.** A move is a promise between two logs, and the operator had let one of them break it. Nothing looked for that, and nothing could undo it.

**Fix.** `doctor` reports records that contradict each other, and `move-slots` refuses to go on from them. `mend-slots` halts every move, and then gives all groups one table at a new epoch. It is not automatic, since it deletes a copy.
The first version also gave away, empty, the slots of an unfinished `restore-groups`. That now takes `--no-restore`.

A model that audited the journal pointed out that the earlier owner still gave old answers until the mend, and acknowledged writes that the mend deleted. Since [M203](M203-a-target-serves-a-slot-empty.md)
it refuses the slots as soon as its node hears of the move, which any node that knows of it tells it on contact.

That left the time until then, which has no bound if no running node knows of the move. Now a leader that is elected without a trusted majority, beside a voter whose loss was accepted, serves no key until it has read
every other open group's record of its slots (`core/wentback.go`). So the earlier owner takes no write that a mend could delete.

Recording the loss in the group's log proved needless. The disk already shows it: the replica is suspect for more than a seal, and no evidence stands. It tells its peers by a flag, and the leader proves nobody until the wait is over.
So every later election needs that voter too, and the wait outlasts any restart (`guard/wentback.go`). A leader that runs `9e828116` would ignore the flag, so none is elected ([M405](M405-last-release-ignores-an-accepted-loss.md)).

Until the mend, only the nodes' tables keep the group from those slots. A node that had a cluster file dropped its table at each start, and now keeps it.

**A wrong guess** was that a waiting group could answer such reads as usual. It has too few trusted voters to confirm one, so two would have waited for each other. It answers them through its log.

A tester found that this left no way on if the catalog was lost along with another group, since `restore-groups` then refuses. `vouch --accept-loss --yes` on the running cluster now ends the wait.

**Cost.** A group that went back serves nothing while any other group has no leader, until that one is mended or given up by `restore-groups`. It needs all its voters meanwhile. That wait is [M400](M400-a-group-that-went-back-waits-for-all.md).
Between the loss and the mend, the slots that moved may fail. A mend counts each group's keys in one entry.

**Test.** `go test ./test/operations -run 'SlotsAreMended|ForgottenAMove|WentBack'`, and `go test ./internal/kv -run AMend`. Neither the model nor the simulator has a mend, or an accepted loss.

**Review.** The model that wrote moves fixed it. Nobody else has read the fix.
