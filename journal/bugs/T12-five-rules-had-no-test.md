# T12. Five rules could be removed with no test failing, and the mutants outgrew their time

**State:** fixed.

**How it showed.** The first run of all the mutants at level 4, on `fb9de24`. Five survived. One of the two jobs also reached its limit of 30 minutes with about 30 mutants still to run.

**Cause.** The rules are sound. One was traced: replaying entries on top of a snapshot was caught at `4b403ca` by a script that met a window of a few milliseconds, and level 4's timing missed it.
The other four were not traced. A survivor runs every package's tests, for over seven minutes, and core's tests have grown to 80 s.

**Fix.** Each rule has a test that stages its case, and that was seen to fail without the rule. The mutants run as four jobs.

| Rule | Test |
| --- | --- |
| A clock that may freeze carries no latest time, and trusts no heartbeat from before it thawed (two rules) | `TestANodeThatHasThawedDatesNothingUntilItHearsTheTimeAgain` |
| A leader that is short of data hands over to a voter that it cannot prove | The script `disk_no_data_unproven` |
| The entries after a snapshot are applied again | `TestASnapshotThatIsOlderThanTheLogIsBroughtUpToDate` |
| A node outside a group probes a member that is silent | `TestTheFirstWriteFromOutsideAGroupWithNoMajorityIsRefused`, which came with notices of death |

**Wrong guesses.** Holding the snapshot while writes go on does not stage the replay, since the transfer follows the leader's changes. Nor does stalling the leader before the snapshot begins. The leader must stall after it has begun, and until it has arrived.
