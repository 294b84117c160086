# H910. A rewind gives too early a state, long after clocks that were ahead have been corrected

**State:** never released.

**Found by** the outside check, on real processes. All machines booted with their clocks a minute ahead, and were corrected. Eight seconds later a rewind to the right time said that it held every acknowledged write, and lacked 251 of 371.

**Cause.** A history was timed by its groups' dates, which never go back. After [K600](K600-absolute-deadlines-follow-the-date.md) they stay ahead for 33 times as long as the jump.

**Fix.** A mark says how far its date is ahead of a majority's wall clocks. Either those or the date may be wrong, so the follower's wall clock chooses between the two. A point that is timed by the wall clocks is cut at its marks, and not by dates.
A point that begins before its predecessor opens a new stretch, and a rewind searches the last stretch that covers its time ([H917](H917-a-step-back-hides-a-history.md)).

**Rejected.** Following the wall clocks alone would move a right history back whenever they were wrongly set back, and one step to 1970 would hide all of it. Widening the bounds has the same fault.

**What is left.** A time at which most clocks were ahead, or the follower's still was, gives too early a state. So can one in the second of the correction, before the heartbeats and the next round have shown it. The manual says so.

**Test.** `TestARewindGivesTheRightTimeOnceClocksThatWereAheadAreCorrected` and `TestWallClocksThatAreWronglySetBackChangeNoRewind` in `internal/admin/history`. Each fails with its rule removed. The tester's script now gets 371 of 371.
