# H1155. `verify` and the history's age claim times that `rewind` refuses

**State:** fixed.

**Found by** a tester, which was a model. The journal had admitted part of it.

**How it showed.** The age was 1 s while no time could be had: in a history that began during a step of the clocks, and between an accepted loss and its mend. In the second, `verify` listed the times too. It also listed times of a level that the program could not read.

**Cause.** Each of the three had its own rule. The follower counted any point, `verify` read only headers, and `rewind` asked for a floor that had ended and for records of slots that fit together.

**Fix.** All three ask [one judge](../history.md#one-judge). A floor may be the point before the last, which has surely ended whatever its bounds say. Records that the cluster itself could not fit together are rewound as it served them, by the later claim.
Marks now name their group's level, and say if it is in dispute, of which `rewind` warns.

**Rejected.** Making no point until the mend would lose those times for no gain, and would not help the histories that exist.

**What is left.** Only a replay can find that a release makes other state hashes than the cluster did. `verify` does not replay.

**Test.** `TestTheFollowerReachesWhatARewindDoes`, `TestNoTimeOfANewerLevelIsListed` and `TestARewindIntoADisputeWarns` in `internal/admin/history`, and the simulator's check.
