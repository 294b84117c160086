# A203. A pipelined write runs past a read that was refused

**State:** fixed.

**How it showed.** A model tester pipelined `GET k` and `DEL k` to a node that went deaf. The read got `TRYAGAIN`, the deletion ran, and the advised retry found nothing.

**Cause.** When a batch ended in doubt, its reads were simply refused, as they change nothing. But a refusal invites a resend, which then follows the write. The same was so when a batch was late, and when a read's reply found no memory.

**Fix.** In all three places, a read that was started with a later write gets `UNKNOWN`, unless the batch was withdrawn.

**Cost.** Libraries do not retry such a read by themselves.

**Test.** `TestAReadIsNotRefusedIfALaterWriteMayHaveRun` in `internal/gateway/session`. The tester's script passes.
