# The way on and the way back

## The problem

A review of `a71f69c` rolled out a release that changed `DECR` by mistake. `upgrade` refused whichever program ran on a node that had been outvoted. After three waves
that was the *old* program, so the way back was closed and the way on was open. The restarts then cleared the only record, and `finalize` succeeded. The old program also said
"done" from `finalize` and `restore` at a level that it did not know.

## Which way is back

A vote cannot say which program is wrong, so the direction must come from the programs themselves.

| Option | Verdict |
| --- | --- |
| Compare levels | Right when they differ. But a release that changes behaviour by mistake has often raised no level. |
| Compare versions too | Orders tags and commits. A build with no stamp has no place, and counts as going on. |
| Let the operator say so, with `upgrade --back` | Needs no order, and no help from a program that predates disputes. |

All three are used. While any replica reports a dispute or an unchecked member, `upgrade` names only nodes that move back, and `finalize` refuses, also between its rounds.

## Waves during a dispute

An ordinary wave waits until every other voter is well. No snapshot is sent during a dispute, so one replica that fell behind would close the way back for good.
A disputed group therefore asks less: every other voter follows the leader, which shows that the last wave is back, and those that keep the log are a majority without the node.
A group of three with one replica stuck can still restart only that one. Settling the dispute frees it.

## Levels that a program does not know

One check of the survey (`api.Survey.CheckLevel`) now stops `finalize`, `upgrade`, `backup`, `compare` and every command that moves replicas or leaders, and is a finding of `doctor`.
`restore` reads each group's level once it is loaded. `vouch`, `init` and `serve` already refused such a directory. `status`, `history` and the commands for secrets still work.

## What is left

A hash is taken only when a later entry arrives. A wrong result of the very last write before `finalize` shows after it.
