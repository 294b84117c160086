# S958. Disks that slow down between two probes get a busy user refused

**State:** never released.

**How it showed.** In the simulator, syncs went from 1 ms to 15 beside one user that wanted a third of the group. At two of five moments some of its writes were refused. The existing test tried only one.

**Cause.** A gate takes the delay for a queue until its next probe, which can be 500 ms away. It shed requests after 200.

**Fix.** A user's requests may wait for a probe as well. A probe that finds slow answers reopens the gate at once.

**Test.** `go test ./internal/core -run TestAUserIsNotRefusedWhileItsGateAwaitsAProbe`, in which 540 of 7,200 were refused before.
