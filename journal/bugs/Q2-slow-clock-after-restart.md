# Q2. After a restart, a slow clock in the only majority refuses plain writes

**State:** fixed.

**How it showed.** In a simulated schedule, two voters of three were connected, and one of their wall clocks was five hours behind. Plain writes through the other, which had
just restarted, got `TRYAGAIN the write was dated over a minute from its group's clock` for as long as the third was away.

**Cause.** An origin dated its internal IDs by the time that a majority's clocks had reached, or by the last entry that it had applied since it started. Both were five hours behind.
An ID is checked against the log's clock, which never goes back, and which after the restart only the data knew.

**Fix.** The origin also takes the log's clock from its data, up to the latest time that a majority allows (`c6439e5`). That dates only IDs, and never entries.

**Cost.** None.

**Test.** `go test ./internal/core -run Scripts/clock_behind_after_restart`, which was seen to fail without the fix, with leases and without. The schedule was run again, and passed.

**Review, by a model.** A second reader looked for a write that runs twice. An ID is made once, before the first attempt, and a random ticket keeps it apart from those of an earlier process with the same date. In 200 generated cases
on the simulator, a bare majority restarted with one clock out by a minute or by five hours, and then nodes were killed and paused under checked clients. No write was lost or ran twice. Refusals were not counted.
