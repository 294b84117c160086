# P11. A node that stood still for half a second refuses requests, as if it were cut off

**State:** fixed.

**How it showed.** `TestAcknowledgementWaitsForAMajorityOfDisks` failed in one run of CI at `ebed17e`. The logs show that one node sent nothing for about 460 ms. It then answered four writes with `CLUSTERDOWN`
and one with `UNKNOWN`, although every link was sound. Why that process stood still is not known: it ran under `strace` and the race detector, on a virtual machine, and in 240 more runs of the test no node's stop cost a request.
In about 100 of those the loop was timed, and its longest gap was 163 ms, on overloaded cores. A `SIGSTOP` of 460 ms gave the same errors in 8 runs of 8.

**Cause.** A node judges its peers' silence by its own awake time, so that its pause is not held against them. But the heartbeats that waited in its socket said that the peers did not hear *it*.
It took that for a one-way cut, and refused all that it held, a moment before the peers heard it again.

**Fix.** `acfed62`. After a pause of over 200 ms, a peer that was in contact before it gets 400 ms and a round trip to hear the node again, but at most 1 s (`343e25d`).
A step of the wall clock counts as a pause too, since a suspended machine shows no other sign (`7a9c9f4`). Meanwhile the node holds its requests, as it does through an election.
This changes only when a node gives up on a request. It has no say in who leads, or in what commits.

**Cost.** A node that is really cut off one way during its pause, or just as its wall clock steps forward, refuses up to that much later.

**Test.** `go test ./internal/core -run 'ThatWakes|NextExcuse|WasSuspended|AfterAPauseToo'`. The first three were each seen to fail without their fix. The real test, with the `SIGSTOP` added for the trial, then passed 8 runs of 8. The test itself is unchanged.

**Review.** A model that wrote none of it simulated pauses of 460 ms to 20 s, of the leader and of a follower, on links of 1 to 290 ms, and then two pauses in a row with a one-way cut. That showed two faults.
Heartbeats that wait out a long pause are measured as round trips of up to 2 s. After a second pause a stranded node therefore held a request for 2.2 s, where promise 6 allows 2 s (fixed in `343e25d`).
And a pause that also stopped the monotonic clock was not noticed, so the bug remained in all 24 such cases (fixed in `7a9c9f4`).
With both, no request failed after any single pause, and a stranded node refused within 1.01 s of waking. No real machine was suspended.
A second reader read those two commits, and stepped the wall clock of a node that nobody hears by a second every 300 ms, to renew its excuse. It still refused each of 20 reads within 0.73 s.
