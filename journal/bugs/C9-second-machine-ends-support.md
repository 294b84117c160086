# C9. A second machine under the leader's name lets the first serve stale reads

**State:** fixed.

**How it showed.** The leader's address moved to another machine that ran under its name. The followers elected a new leader within
milliseconds, and it confirmed a write. The first machine still had its lease, and answered a read with the old value.

**Cause.** A follower that met a new process of its leader dropped its support for the earlier one, which it took for dead.

**Fix.** The followers wait out the support that they gave (`bea7bb7`).

**Cost.** A leader that is killed and restarted at once costs the same 400 ms as one that stays dead. The script `election_failover`
required the shortcut, and now requires the wait.

**Test.** `go test ./internal/sim -run TestASecondMachineUnderTheLeadersName`, which fails at `f3c4fdb`. The first reproduction was run
again, and holds. That run had the default flags, with which reads no longer use the lease, so the test is the better evidence.

**Review, by a model.** A reviewer checked that every vote and campaign passes the new rule, and found no fault.
