# U70. An ID that has expired gets `UNKNOWN` in a failover, and not `EXPIRED`

**State:** partly fixed.

**How it showed.** In the independent check's `once-few-relay`, three repeats of old IDs got `UNKNOWN` from a connected majority after about a second. That check accepts `EXPIRED` there, and counts `UNKNOWN` as a breach of promise 5.
Nothing is lost, and no answer is wrong. Such a write could not have run anyway, and the client's retry gets `EXPIRED`.

**Cause.** The origin sends one copy towards a leader that then falls silent, and a second by another way. The second is refused as expired. `Origin.fail` turns every refusal into `UNKNOWN` while another copy is open,
since that one may have run just before the ID expired. It does so at once, and however old the ID is.

The first record was not kept. A build that names the hidden refusal in each `UNKNOWN` ran the same schedule, and 472 of its 671 hid `EXPIRED`. The others hid `CLUSTERDOWN`. In 357 of the 472 the open copy was of an earlier term.
They took 60 to 1,385 ms. The check seldom objects, because promise 5 seldom binds in that schedule.

| Option | Why not |
| --- | --- |
| Always pass `EXPIRED` on | It promises that this attempt was not applied, which would be false if the first copy had run. |
| Wait for the open copy | A silent leader never closes it, so the same `UNKNOWN` would come later, as in [P30](P30-empty-pop-in-a-failover.md). |
| Pass it on if the ID had surely expired before the first copy left | It is one more rule about clocks, to save one retry. Not built. |

**Fix.** None of those was needed at a member. Its replica answers its own node's attempts in the order of the log. If it comes to an `EXPIRED` first, no attempt has run, and the floor rules out the rest (`core/expiredids.go`).
So the origin waits for its own replica, unless that has skipped entries since the request arrived. A node with no replica has no such evidence, and still says `UNKNOWN`. So does a blocking pop.

A spare cannot take the third option either: it has no majority's time, and a wrong `EXPIRED` would deny a write that ran. A member could lend it its replica's evidence, by a new kind of answer. That was not built, since the `UNKNOWN` is true.

**Cost.** If the own replica lags, the `UNKNOWN` comes at the deadline, and not at once.

**Test.** `internal/core/expiredfailover_test.go`, of which the test at a spare is expected to fail. None stages a snapshot between two attempts.

**What a user would see.** A write under an expired ID gets `UNKNOWN`, and `EXPIRED` only when it is retried.

**What it takes, and how often.** The leader, or the way to it, changes while the write is under way, and the client's node has no replica of the group.
