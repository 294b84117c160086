# H1156. An added group takes a whole outage out of the history, with no warning

**State:** partly fixed.

**Found by** a tester, which was a model.

**How it showed.** A group was added and given slots while the store was away. Every time of the outage was refused, even those from before the group existed, and the follower warned of no hole.

**Cause.** A window was refused if any group with slots at its ceiling was missing at its start. The follower warned only of logs that broke off.

**Fix.** A window lasts until the first release of slots to such a group. The follower warns of every hole, with its times.

**What is left.** The history has no log of the new group until the follower has copied it. So the times from that release to the copy are a hole, unless that is within 5 s. The manual names this cause.

**Test.** `TestTheJudgeListsOnlyWhatTheLogsProve` and `TestTheFollowerReachesWhatARewindDoes` in `internal/admin/history`.
`TestAGroupThatHasSlotsLongBeforeItsFirstCopyLeavesNoHole` is marked, and shows what is left.
