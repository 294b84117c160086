# H8. A changed cluster file is missed

**State:** fixed.

**How it showed.** A file that was unreadable was not read after `chmod` had mended it. Nor was one with the old size and date.

**Cause.** The node compared sizes and dates, and marked a failed read as seen.

**Fix.** Package `reload` follows it by its contents, like the other files, so `doctor` reports a refused one. A refused change of any file is tried again, in case the cause was elsewhere.

**Cost.** The file is read twice a second.

**Test.** `TestRunningNodesMoveToTheirNewPorts` and `TestDoctorReportsABadClusterFileUntilItIsMended` in `server`, and `TestAChangeThatFailedForAnOutsideCauseIsTriedAgain` in `reload`.

**Review.** Nobody else has tried to break it yet.
