# H1158. While one group has no leader, no later time can be rewound to

**State:** open.

**Found by** a model that read the journal, which admitted it.

**How it shows.** The history's age rises for as long as any group is down. The other groups' logs are saved meanwhile, and the times of the outage can be had once that group is back with its log.

**Cause.** A point needs a mark of every slot's owner. The silent group may have acknowledged writes after its last mark, and the other groups may have acted on them.

**Why it stays.** A point that names the groups it lacks was proposed. A rewind to it could hold neither every write nor whole commands, as [H1151](H1151-a-rewind-goes-back-to-anothers-loss.md) showed.
It would have to make a backup that lacks slots, which no restore takes. That was rejected by argument, and not built.

**Test.** `TestTheOtherGroupsCanBeRewoundWhileOneHasNoLeader` in `internal/admin/history`.
