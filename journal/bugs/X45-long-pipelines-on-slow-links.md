# X45. On slow links, a pipeline of over two rounds fails with no fault

**State:** open.

**How it showed.** A model saw it in [an outside test](../outside-test-of-level-4.md), on real processes. In the simulator, at 250 ms, the last of `SET`, `PUBLISH`, `SET`, `PUBLISH` is refused.

**Cause.** Each of those commands takes a round of its own, and all their deadlines begin when they are read.

**What was tried.** From level 5 a post takes one trip and not two ([X12](X12-messages-lost-in-silence.md)). Those four commands are now served, and six are not.

**The attempt that failed.** [A patch](../spikes/writes-pass-their-messages.patch) lets writes pass the messages that were read with them, so any such pipeline takes two rounds. It cures the marked test.
But `PUBLISH` and then `SET done 1` sends the write first, on every link. A program that sees the write and then subscribes gets the earlier message, and a crash can leave the write without it. A refusal is better than that.

**Why no complete fix is possible.** If the key and the channel are in different groups, each command must have committed before the next may, or a crash leaves a later one without an earlier. So n of them take n rounds, and some n takes over 3 s.
Within one group they could share an entry. That needs a batch of several slots, which was not built.

From level 6 the same holds for scripts and transactions that publish from different slots: see [their order](../ordered-messages.md).

**Test.** `TestAPipelineOfWritesAndMessagesIsServedOnSlowLinks` in `internal/sim` is expected to fail.

**What a user would see.** A pipeline's later commands get `TRYAGAIN` or `UNKNOWN`.

**What it takes, and how often.** Links take 200 ms or more, and commands must wait for earlier ones: `SET` and `PUBLISH` in turn, scripts that publish from different slots, `WATCH`, or writes that set a TTL in a failover.
