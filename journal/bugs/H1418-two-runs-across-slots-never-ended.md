# H1418. Two runs of commands across slots never ended

**State:** not reproduced.

**Found by** a tester, which was a model, on [a build from before that work landed](../outside-test-of-new-capabilities.md).

**How it showed.** Two runs never finished printing their findings. Some request had probably been refused at once for 30 s. The records were lost, and no later build did it.

**Cause.** It is unknown. [H1100](H1100-a-return-that-never-fits.md) and [H1101](H1101-limits-refuse-the-end-of-a-loan.md) could each keep a key lent for so long, but nothing ties them to those runs.

**What to try.** If it shows again, `doctor` names the oldest loan and its home.

**Test.** None of its own. `TestLoansAmongFaults` demands that every loan ends.
