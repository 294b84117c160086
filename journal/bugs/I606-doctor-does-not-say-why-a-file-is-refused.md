# I606. `doctor` does not say why an edited file was refused

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** It referred to the node's log, although the manual said that it gives the reason.

**Cause.** A node kept only the fact of the refusal.

**Fix.** `/status` has the first line of the error, and `doctor` prints it. That page needs no password, so an unknown setting is named without its value, and a user by its position.

**Cost.** The log too gives a user's position in place of its name.

**Test.** `TestDoctorReportsABadClusterFileUntilItIsMended` in `internal/server`.
