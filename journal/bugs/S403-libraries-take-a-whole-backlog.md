# S403. BullMQ and asynq stop for good at a backlog that one script takes whole

**State:** partly fixed.

**Found by** a model tester, on real processes. The release has it too, and [U212](U212-bullmq-stops-at-a-backlog.md) had left it.

**How it showed.** Once `removeOnComplete: {count}` had 5,000 old jobs to remove, BullMQ failed every job that succeeded. It never recovered 3,000 jobs of dead workers, nor asynq 100 tasks of 100 KB.

**Cause.** Three scripts have no bound and no option for one. They were too much work and were undone, so the next call met the same backlog.

**What was tried.** No limit fits a script without a bound, and a higher one holds the group for longer. So the node that a client talks to changed one line of each script, which it knew by the script's words, and the chore took a batch
([the patch](../spikes/libraries-take-batches.patch)). BullMQ then worked off 6,000 old jobs and 4,000 stalled ones, and asynq recovered its tasks 4 MB at a time.
It was undone. Running another source than the client sent commits other data than Redis and the release do, as with 501 to 4,000 old jobs, and that is a wrong answer. It also tied the product to other projects' text.

**Fix,** in part. A completion that is too much work is worded so that BullMQ tries it again, and so a job that succeeded no longer ends as failed. It stays active until the old jobs have been removed.

**What is left** is the refusal of all three. [The manual](../../docs/clients.md#libraries-that-work) has a way out of each, which the tests take.

**Cost.** Each such job holds one of its worker's places, and runs the refused script again every 15 s, which takes its group about 200 ms.

**Test.** `TestBullMQIsToldToRetryACompletionThatWasTooMuchWork` in `internal/gateway` failed while the wording did not apply, with `got "ERR command or transaction is too much work`, and so did the BullMQ test below, since its job failed.
`TestBullMQWorksOffBacklogsThatItWouldTakeAtOnce` and `TestAsynqRecoversLargeTasksOfADeadWorker` in `test/libraries` are expected to fail. Each ran twice as it now is.

**What a user would see.** BullMQ completes no job, or BullMQ or asynq never recovers a dead worker's jobs, until an operator [shortens the backlog](../../docs/clients.md#libraries-that-work).

**What it takes, and how often.** One of their scripts meets about 5,000 old jobs to remove, 3,000 stalled ones, or 8 MiB of asynq's tasks.
