# O11. `move-leader` to a voter that cannot catch up holds up a sound majority

**State:** fixed.

**How it showed.** The named voter's disk was full. The median write took 550 ms and not 2, and with an `election_timeout` of 1 s half of them failed.

**Cause.** A leader takes no writes during a handover. Each was called off, and the command began the next at once.

**Fix.** The command refuses a voter whose disk is full, and waits for one that the leader reports to be behind.

**Cost.** A voter that has only just stopped taking entries is not yet reported to be behind, so handovers can still be repeated for those seconds. That was found by reading, and not staged.

**Test.** `TestNoLeadIsMovedToAVoterThatCannotTakeIt` in `admin/operate`.

**Review.** A model that did not write the fix read it, wrote the test, saw that fail without the fix, and ran the first reproduction again on real processes.
