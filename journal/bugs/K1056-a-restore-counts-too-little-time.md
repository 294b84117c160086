# K1056. A restore counts too little time since a backup that was taken while a clock was ahead

**State:** open.

**Found by** testers, which were models, on real processes of 0.5.0. It is what remains of [K1051](K1051-ttls-stand-still-after-a-restore.md).

**How it shows.** One voter's wall clock is an hour ahead, and the group cannot do without that voter. A backup is taken, and restored under right clocks 30 s later. A lock that had 3 s left is back, for those 3 s.
After `restore-tags` it is back for an hour, since that writes the deadline as a date. New TTLs are right, and no key ends early.

**Cause.** The backup knows its date only within bounds, and the time since counts from the later one. If most clocks were ahead and were believed, both bounds are wrong.

**Options.** None was built.

| Option | Objection |
| --- | --- |
| Count from the earlier bound if the later is still to come, as `restore-groups` does | With one clock ahead and another behind, TTLs would end early. A lock that ends early is worse than one that ends late. It also does nothing if both bounds are wrong. |
| Have `restore-tags` give no key more than it had left at the backup | This is the likely fix for that command. It must write a relative TTL, since its own machine's clock may be behind, and it now verifies its work by dates. |

**Until then,** mend the clocks that `doctor` reports before you take a backup.

**Test.** `TestARestoreCountsTheTimeSinceABackupWhoseClockWasAhead` in `internal/kv` is expected to fail.
