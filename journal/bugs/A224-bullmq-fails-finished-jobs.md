# A224. BullMQ records a job that succeeded as failed, when its node is cut off

**State:** fixed.

**How it showed.** Model testers cut a worker's node off for 1.5 s at a time. About one job in a hundred ended as failed, with ioredis's plain client and with its cluster client.

**Cause.** BullMQ takes any error of the script that completes a job for the job's own failure, unless the connection has closed. A node that is cut off answers `CLUSTERDOWN`, or `UNKNOWN` if it has sent the script on.
The cluster client would retry the first, but gets `UNKNOWN` in its place if other commands for the slot are outstanding ([A8](A8-resent-pipelines.md)).

**Fix.** BullMQ takes an error for a closed connection if its text has `ECONNREFUSED`, and then tries again. So the node adds that word to a refusal or `UNKNOWN` of the one script that completes a job, which it knows by its keys.
A second run does nothing, since the job's lock is gone. These were rejected without a patch.

- To hold the command until the cut ends breaks the promise that a cut-off node refuses promptly, and helps only with cuts that are shorter than the 3 s in which a node must answer.
- To close the connection in place of the error makes ioredis resend everything, which can run any program's plain write twice, or out of order.
- To drop the rewording brings back A8, and leaves the plain client and every true `UNKNOWN`.

The manual advised a `reconnectOnError` before. A model tester showed that this failed with the cluster client, which ran out of redirections.

**Cost.** BullMQ waits 15 s before it tries again. If a cut outlasts the job's lock, the job is run again as a stalled one.

**Test.** `TestBullMQCompletesAJobThatEndsWhileItsNodeIsCutOff` in `test/libraries` failed before the fix. `TestBullMQIsToldToRetryACompletion` in `internal/gateway` tests the wording.
