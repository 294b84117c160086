# C211. After faults during a promotion only the learner holds the last entries, and the group waits

**State:** fixed.

**Found by** case 421 of `TestSlotsMoveAmongFaults`, which a shortened sweep no longer ran.

**How it showed.** The group had no leader, and asked for `vouch`.

**Cause.** A unanimous election needs the vote of a learner whose promotion is in the log. It was sent whatever its leader had synced. If the leader's disk was then lost, the learner had the longest log, refused every candidate, and could not stand.

**Fix.** Beyond its promotion, a learner is sent only what some voter of every majority has synced. A first version waited for a whole majority, which is more than a list of even length needs, and a script caught that. The sweep has its 1,500 cases again.

**Cost.** Until its promotion is applied, a learner gets each entry one round trip later.

**Test.** Other changes had shifted case 421, so that it passed without the fix. `TestAPowerCutDuringAPromotionNeedsNoOperatorThoughTheLeadersDiskIsLost` stages the state that was reported for it, and failed before.
