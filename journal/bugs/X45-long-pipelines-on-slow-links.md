# X45. On slow links, a pipeline of over two rounds fails with no fault

**State:** open.

**How it showed.** A model saw it in [an outside test](../outside-test-of-level-4.md), on real processes. In the simulator, at 250 ms, the last of `SET`, `PUBLISH`, `SET`, `PUBLISH` is refused.

**Cause.** Each of those commands takes a round of its own, and all their deadlines begin when they are read.

**What was tried.** From level 5 a post takes one trip and not two ([X12](X12-messages-lost-in-silence.md)). Those four commands are now served, and six are not. Nothing else was tried.

**Left to try.** Send such commands to the leader together, and keep their order there.

**Test.** `TestAPipelineOfWritesAndMessagesIsServedOnSlowLinks` in `internal/sim` is expected to fail.
