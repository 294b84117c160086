# X46. A leader resigns before its relay is in use

**State:** fixed.

**How it showed.** The script `route_patchy` [fails in 1 draw of 32](../scripts-and-timing.md). On `4b7d17db` it still failed in one of the seeds 1 to 32, which was 8.

**Cause.** We had guessed that the leader's patience shortens with the delay. The trace shows otherwise. While the links looked for the relay, contact was late for a moment, returned, and was late again 0.3 s later.
Each spell of trouble counts as half of the limit, so two of a heartbeat or so were enough for a handover.

**Fix.** Spells that are under 400 ms apart are one spell, which counts for its length (`pathTrouble` in `guard/fitness.go`).

**Cost.** A leader whose paths flicker that quickly hands over up to half a second later.

**Test.** `TestTheStuttersOfOneFaultAreOneSpell` in `internal/guard` fails without the fix. `route_patchy` passes with each of the seeds 1 to 40.
The bug was not staged on real processes, and 400 cases of a direct staging in the simulator did not show it.
