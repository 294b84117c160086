# F710. A second freeze lets a write land after its UNKNOWN

**State:** never released.

**Found by** the simulator, in case 1375 of `TestSlotsMoveAmongFaults`, under a change of timing.

**Cause.** A leader was frozen, ran for 170 ms while a peer did not hear it, and was frozen again for 2.4 s. That peer's heartbeats showed the second freeze. But they still echoed a stamp from before the first, and such heartbeats were passed over so that one freeze would not count twice. The leader then logged a write whose expiry rested on a reading from between the two.

**Fix.** For each peer, a node remembers how much missing time that peer has already shown since the stamp that it echoes. Only more than that is a new freeze. Each peer may now show the same freeze once, which at worst has a write sent again.

**Rejected.** Trusting such heartbeats only after a step of the wall clock would miss a machine whose wall clock was frozen too.

**Test.** `go test ./internal/guard -run TestAPeerThatHearsNothingShowsEachFreezeOnce`, which failed before, and a mutant that restores the old rule.
