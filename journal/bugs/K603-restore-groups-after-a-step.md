# K603. After a step of the clocks, `restore-groups` brings back keys that expired since the backup

**State:** fixed.

**Found by** a model tester, on real processes. It came with [the TTL clock](../ttl-clock.md), and was never released.

**How it showed.** All wall clocks were stepped by five minutes, either way, some seconds before a backup. After `restore-groups`, every relative TTL was longer by the time since the backup.

**Cause.** That time was the target's earliest date, less its lag, less the backup's latest date. While a group holds against a step, those are apart by the whole step.

**Fix.** Each bound is compared with its like, and the lesser gain counts (`slotReading.ageAt`).

**Cost.** While the bounds are wide, a restored TTL is up to a second longer. If a step goes back between the two, and the backup is older than the step was large, it is longer by the step.

**Test.** A first fix missed a step back, since a new group has no earlier date to carry on; the tester's script showed that. Three of the first five cases of `TestRestoringIntoALiveGroupCountsNoStepOfTheClocks` in `internal/kv` failed without the fix.
