# V3. A cluster file with another `groups` makes `backup` lose keys, and `restore-groups` roll back a living group

**State:** fixed.

**How it showed.** A model tester removed one of four groups, and wrote `groups = 3` in the operator's copy of the file. `backup` said "done" and `verify` said "whole", but the restored cluster lacked 83 of 1,000 keys.
With the same slip after `add-groups`, `restore-groups` also restored slots of a healthy group.

**Cause.** `Discover` passed over a node whose file had another identity, and over silence, and went on with the operator's file. That file decides which slots each group had at birth.
`rebalance`, `slots`, `move-slots` and `mend-slots` rested on it in the same way.

**Fix.** `Discover` fails unless some node confirms the file. Only `status`, `doctor` and `history` go on, since they report on each node and change nothing.
Silence counts too, because nodes that start a moment later would otherwise meet an unchecked file. A command waits 10 s for an answer, and that replaces the backup's own rule of 5 s.

At first any node could confirm. A second tester started one new machine with the wrong file, and lost the same keys. Now a node without a cluster ID counts only if none that has one answers.
That first asked all nodes of a cluster with no ID, and `status` of 600 took 3.9 s. Five such answers now end the search.

Comparing each status's roster with the file was considered. It would refuse a file that only lacks a spare, which the manual allows.

**Cost.** A command that is given while no node at all answers now ends after 10 s. Some waited for their `--patience`. A backup that was already taken with such a file is not mended, and nothing in it shows the slip.

**Test.** `TestNoCommandGoesByAClusterFileThatTheNodesDoNotConfirm` in `test/operations`, and `TestANodeWithNoClusterIDDoesNotOutvoteOneThatHasIt`. The three scripts pass, by the refusal.
