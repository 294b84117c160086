# C203. One crash makes a disk that was shown to be old count again

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Three disks went back to before an acknowledged write, and both other voters accused all three. One of them crashed before it had written `DOUBT`. It was not accused again, and the group served the old value.

**Cause.** An old disk's count of syncs jumps at its start. Its first heartbeat told that count, which replaced the witness's record at once. So for a while the only evidence was in the accused node's memory.

**Fix.** A node that starts in doubt tells a peer no count until it has heard that peer's record, and has stored any verdict (`mayHoldOnlyEvidence`). No message changes, since blank nodes already tell none.
The choice is latched for each peer. A count that fell back to zero would look like a machine that was restored with its memory.

**Cost.** After a reboot, a peer becomes a witness one round trip later.

**Wrong turn.** The first test was in the simulator, and failed with and without the fix. The simulator's disks record no skips, so nobody was accused at all.

**Test.** `TestAWitnessKeepsItsEvidenceUntilTheOldDiskHasStoredTheVerdict`. In the tester's script the node is now accused at both starts, and the group waits.
