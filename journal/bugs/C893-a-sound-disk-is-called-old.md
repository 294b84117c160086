# C893. A sound disk is recorded as an old copy

**State:** fixed.

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** A node that had rebooted was drained and added back while another was paused. It then warned that its disk was an old copy, and stored that.

**Cause.** The drained node forgot its peers. On meeting one again it withheld its count of syncs, as it does from a new peer. The paused peer had not forgotten it, and took the zero for a fall.

**Fix.** A node remembers which forgotten peers it has told. We did not make witnesses ignore a zero, since a machine that is restored with its memory can show itself so.

**Test.** `TestAPeerThatWasForgottenIsNotToldOfAFall` in `internal/guard` failed before the fix. The tester's script passed once after it.
