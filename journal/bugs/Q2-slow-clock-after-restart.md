# Q2. After a restart, a slow clock in the only majority refuses plain writes

**State:** fixed.

**How it showed.** In a simulated schedule, two voters of three were connected, and one of their wall clocks was five hours behind. Plain writes through the other, which had
just restarted, got `TRYAGAIN the write was dated over a minute from its group's clock` for as long as the third was away.

**Cause.** An origin dated its internal IDs by the time that a majority's clocks had reached, or by the last entry that it had applied since it started. Both were five hours behind.
An ID is checked against the log's clock, which never goes back, and which after the restart only the data knew.

**Fix.** The origin also takes the log's clock from its data, up to the latest time that a majority allows (`c6439e5`). That dates only IDs, and never entries.

**Cost.** None.

**Test.** `go test ./internal/core -run Scripts/clock_behind_after_restart`, which was seen to fail without the fix, with leases and without. The schedule was run again, and passed.

**Review.** None yet.
