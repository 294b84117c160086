# T13. A leader listed no followers after a catch-up

**State:** open, and not traced.

**How it showed.** Once, at `1cc2049`, in `race_operations` beside other work on the same disk. In `TestANodeThatWasAwayIsSeenToCatchUpFromTheArchive`, the node that had led listed no followers once the returning node was ready.
The test panicked, and the nodes' logs were not printed.

**Cause.** Unknown. The node had lost the lead, which may be a fault of the product or of a starved machine.

**Test.** The same test now prints the history of leaders in that case. It is not marked, and has passed in each run since, one of them under the race detector.

**Tried.** Eight more catch-ups, with the race detector and all five nodes on two shared cores, kept their leader. So a want of processor time alone seems not to explain it.
A busy disk, which that run also had, was not staged. A leader whose disk is worse than its peers' hands over by design.

**Read in the code.** At `1cc2049`, a node lists its followers exactly when it leads, so the lead was lost. Nothing shows why.
The bug could be neither staged nor ruled out, and it has no test that is expected to fail.

**Since then.** The test has passed in one more `race_operations`, and once on two cores that other work shared. Nothing more was learnt.

**What a user would see.** A leader loses its leadership while a follower catches up.

**What it takes, and how often.** The cause is unknown. It was seen once, under the race detector, in `TestANodeThatWasAwayIsSeenToCatchUpFromTheArchive`.
