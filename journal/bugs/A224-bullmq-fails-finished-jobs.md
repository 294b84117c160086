# A224. BullMQ records a job that succeeded as failed, when its node is cut off

**State:** open.

**How it showed.** Model testers cut a worker's node off for 1.5 s at a time. About one job in a hundred ended as failed, with ioredis's plain client and with its cluster client.

**Cause.** BullMQ takes any error of the script that completes a job for the job's own failure, unless the connection has closed. A node that is cut off answers `CLUSTERDOWN`, or `UNKNOWN` if it has sent the script on.
The cluster client would retry the first, but gets `UNKNOWN` in its place if other commands for the slot are outstanding ([A8](A8-resent-pipelines.md)).

**Fix.** None. These were thought through, and no patch was written.

- To hold the command until the cut ends breaks the promise that a cut-off node refuses promptly, and helps only with cuts that are shorter than the 3 s in which a node must answer.
- To close the connection in place of the error makes ioredis resend everything, which can run any program's plain write twice, or out of order.
- To drop the rewording brings back A8, and leaves the plain client and every true `UNKNOWN`.

A program can ask for that resend itself, which suits BullMQ, since its scripts check the job's lock. With the `reconnectOnError` that the manual now gives, none of 2,485 jobs failed in one run of the tester's script for the plain client. It was not run with the cluster client.

**Cost.** None.

**Test.** `TestBullMQCompletesAJobThatEndsWhileItsNodeIsCutOff` in `test/libraries` is expected to fail.
