# C202. `forget` takes the voters of a group that is down

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Every node restarted but the five of one group, three of which had joined after its birth. `forget` said "done" for those three. Their disks were sound, but they could never start again, and the group was lost.

**Cause.** The command took a group of which no replica answered for one without the node. The node's own check went by its directory, which the restart had put back to the first placement.

**Fix.** The command and the node each require every group, and the catalog, to answer: its leader, or else all of its voters. The node uses the confirmation of [C200](C200-emptied-founder-is-ready.md).
A first version accepted only leaders. That was a dead end, since after a power cut a group's census may be waiting for the very spare that the operator wants to forget.

**Cost.** No node can be forgotten while some group has neither a leader nor all its voters. Vouch for that group, or restore it, first.

**Test.** `TestAVoterOfAGroupThatIsDownIsNotForgotten` and `TestADeadSpareThatACensusWaitsForCanBeForgotten`. In the tester's script `forget` now refuses all three, and the group returns with its data.
