# M945. With no leader, `doctor` advises `forget`, which needs one

**State:** fixed.

**Found** while checking a model tester's script, on real processes.

**How it showed.** A node was appended to the cluster file, and the power failed before it had ever run. No group elected a leader, since the census waits for that node, [as it must](M1-one-dead-machine-stops-every-group.md).
`doctor` named three ways out, and we tried each. Starting the node ended the wait, and so did `holdfast vouch --yes`. But `holdfast forget` said "no group's leader answers; see holdfast doctor".

**Fix.** While no group has a leader, `doctor` says so of `forget`, and points to `vouch`.

**Test.** `TestForgetIsAdvisedOnlyOnceItCanWork`. `TestACensusOfNodesWaitsForADeadMachine` demands the wait.
