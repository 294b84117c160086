# L1. A line with room is taken for full, and requests are refused

**State:** partly fixed.

**How it showed.** Requests got `TRYAGAIN overloaded` for seconds, on lines of unlimited rate whose delay moved about below the timeout. At `f3c4fdb`
that was so in 34 of 120 simulated cases, with up to 48% of requests refused. The check of the promises found it too, as P3: with real processes, 5%
loss and a delay that drifts up to 120 ms, 1 to 2% of writes were refused.

**Cause.** The pacer cut its rate on a guess from the shape of the delay, often to 8 kB/s. Requests were then shed for the backlog that the cut had
made.

**Fix.** Since `a448aaa` the pacer may cut only within 6 s of proof that the line is full: a delay over the timeout, a smooth and steep climb of 25
ms, or over 42% loss. A load that does not fit must cause one of these, since its excess either waits or is dropped. One of 240 fresh cases then
failed. With no proof by climb, 4 of 30 cases of lines that are really too narrow failed.

A delay that does climb smoothly, by over 150 ms a second, is what a filling queue looks like, so the rate is still cut for it. But the requests that are shed
now [wait at their origin](../full-lines.md#a-delay-that-climbs) until the links have found out, which they do sooner.

**What is left.** A climb that goes on for about a second, to nearly the timeout, outlasts that wait: 6 of 10,000 requests were refused, or up to 4% with 20% loss, when a few writes are left in doubt too. So may a second climb that
begins within six seconds of the first.

**Cost.** Where the load does not fit, more requests fail than at `f3c4fdb`. In three runs of the referee's `hard/too-narrow` 1.7 to 2.5% failed,
against at most 0.1%. On another line that is too narrow 9 to 40% failed, against 5 to 9%. Those runs also had quorum reads, which send more, and the
two causes were not measured apart.

**Test.** `go test ./internal/sim -v -run OnlyLookFull` has five cases, each of which was seen to fail with the need for proof taken out, and passes
with it. Case 27 is the first reproduction. `go test ./internal/sim -run ClimbsSteeply` climbs to 290 ms in half a second. That got nearly half of the next 2.5 s of requests refused,
and now gets none. What is left is shown by `-run ClimbsForLong`, which is marked as expected to fail.

**Review.** Nobody else has tried to break it yet.
