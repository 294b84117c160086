# P11. A node that stood still for half a second refuses requests, as if it were cut off

**State:** fixed.

**How it showed.** `TestAcknowledgementWaitsForAMajorityOfDisks` failed in one run of CI at `ebed17e`. The logs show that one node sent nothing for about 460 ms. It then answered four writes with `CLUSTERDOWN`
and one with `UNKNOWN`, although every link was sound. Why that process stood still is not known: it ran under `strace` and the race detector, on a virtual machine, and in 240 more runs of the test no node's stop cost a request.
In about 100 of those the loop was timed, and its longest gap was 163 ms, on overloaded cores. A `SIGSTOP` of 460 ms gave the same errors in 8 runs of 8.

**Cause.** A node judges its peers' silence by its own awake time, so that its pause is not held against them. But the heartbeats that waited in its socket said that the peers did not hear *it*.
It took that for a one-way cut, and refused all that it held, a moment before the peers heard it again.

**Fix.** `acfed62`. After a pause of over 200 ms, a peer that was in contact before it gets 400 ms and a round trip to hear the node again. Meanwhile the node holds its requests, as it does through an election.
This changes only when a node gives up on a request. It has no say in who leads, or in what commits.

**Cost.** A node that is really cut off one way during its pause refuses up to that much later.

**Test.** `go test ./internal/core -run 'ThatWakes|AfterAPauseToo'`. The first was seen to fail without the fix. The real test, with the `SIGSTOP` added for the trial, then passed 8 runs of 8. The test itself is unchanged.

**Review.** Nobody has tried to break the fix yet.
