# C242. One cut link, or one dead voter before level 4, keeps a working node unready

**State:** fixed.

**Found by** a model tester, on real processes. It came with the fix of [C200](C200-emptied-founder-is-ready.md), and was never released.

**How it showed.** An emptied voter, or an idle spare, answered `/readyz` with 503 while its link to a group's leader was cut. Before level 4 a restarted idle node did so while any voter was down. Each served that group's keys.

**Cause.** Only the leader could confirm a group's members, and a node outside the group has no relay to it. Before level 4 the leader answers only if its group is whole.

**Fix.** When a leader is about two seconds overdue, the node asks the group's voters for their directories. It is content once a majority has sent them within a second, each while it had a leader. From level 4 a voter must also have named this group's leader. No message is new, and `forget` does not accept such an answer.

**Cost.** The node asks only once its status has been asked for, so a cut-off spare's very first answer can still be 503. Before level 4, the leader that a voter has may be another group's.

**Test.** `TestANodeThatIsCutOffOnlyFromALeaderIsReady` and `TestWithoutACatalogAnIdleNodeIsReadyOnlyIfItsGroupHasALeader`.
