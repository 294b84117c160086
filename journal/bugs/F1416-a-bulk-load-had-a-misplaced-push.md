# F1416. One bulk load had a missing or misplaced push

**State:** not reproduced.

**Found by** a tester, which was a model, [before writes had an expiry](../fixing-0.4.0.md). Its record was not kept.

**How it showed.** Once, in a list that a pipeline had filled. It did not recur in 14 runs.

**Likely cause.** [F600](F600-a-write-in-doubt-lands-late.md). Another tester pipelined numbered pushes among late packets, cuts, pauses and kills. On 0.4.0, 1.4 million acknowledged pushes left one wrong list, where
pushes that had got `UNKNOWN` lay behind later ones. On 0.5.0, 2.8 million left none. That the first case was the same is a guess.

**What to try.** If it shows again, keep the client's record and the group's log.

**Test.** F600's.
