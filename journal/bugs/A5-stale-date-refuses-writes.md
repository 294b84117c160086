# A5. A node that has heard no majority for 33 minutes refuses plain writes

**State:** partly fixed.

**How it showed.** Every plain write through one node got `TRYAGAIN the write was dated over a minute from its group's clock`, though all clocks were right and the key's group was
healthy. It took 33 minutes in which another group of that node had no majority, or in which the node reached only one follower with the relay off.

**Cause.** An origin dated its internal IDs by a replica's earliest bound on the time. With no majority to hear, that bound falls behind by the 3% that is allowed for drift.

**Fix.** IDs are dated without that allowance (`e88128d`). Using the node's own wall clock between the bounds was tried first, and failed the script `clock_life`.
A node that holds no replica still dates by its own wall clock, and gets the same refusal if that is over a minute wrong. To mend that, a group would have to tell the origin its time when it refuses.

**Cost.** None. The group still checks each date, and no wall clock is trusted.

**Test.** `go test ./internal/core -run OnWriting`. Both tests were seen to fail with the fix reverted. The reproduction on real processes takes 35 minutes, and was not run again.
`TestANodeWithoutAReplicaWritesWhateverItsClockSays` shows what is left, and is expected to fail.

**Review.** A review found it sound, since the estimate only dates an ID.
