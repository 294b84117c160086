# S403. BullMQ and asynq stop for good at a backlog that one script takes whole

**State:** fixed.

**Found by** a model tester, on real processes. The release has it too, and [U212](U212-bullmq-stops-at-a-backlog.md) had left it.

**How it showed.** Once `removeOnComplete: {count}` had 5,000 old jobs to remove, BullMQ failed every job that succeeded. It never recovered 3,000 jobs of dead workers, nor asynq 100 tasks of 100 KB.

**Cause.** Three scripts have no bound and no option for one. They were too much work and were undone, so the next call met the same backlog.

**Fix.** No limit fits a script without a bound, and a higher one holds the group for longer. So the node that a client talks to changes one line of each, which it knows by the script's words, and the chore takes a batch. The libraries repeat all three.
The log carries the changed source, so that needs no level. The limit of level 4 is lower, and may still refuse a batch of stalled jobs.

The first draft took a random batch of BullMQ's marked jobs. With long locks nearly all of those are alive, so a dead one would have waited far longer than today. It now takes a batch of those that have lost their locks.

**Cost.** These three scripts no longer do exactly what they do on Redis. Old jobs go 500 with each completion. A check recovers up to 1,000 stalled jobs, and only 100 if 20,000 are active. asynq recovers 4 MB or 2,000 tasks a minute.
A release of a library that rewords its script loses the bound, as does a call under `ONCE`. Any other script without a bound is refused as before.

**Test.** `TestBullMQWorksOffBacklogsThatItWouldTakeAtOnce` and `TestAsynqRecoversLargeTasksOfADeadWorker` in `test/libraries` run the libraries, and each passed twice or more. The first one's program failed on the earlier binary, with `too much work`.
The second was not run without the fix. `scriptbatches_test.go` in `internal/kv` covers the bounds. Both forms of the tester's script for BullMQ passed with the first draft.
