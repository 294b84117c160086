# N231. Searches for a relay still start a storm in a queue that all links share

**State:** open.

**How it showed.** The fix of [H32](H32-searches-keep-a-shared-queue-full.md) left it. On a simulated network, a stall of 0.3 s has become a queue of 2.5 s three seconds later.

**Cause.** Late answers are taken for silence, and each search crosses the device twice. A node stops searching only once round trips pass two seconds, and never while it has one prompt link.

**What was tried.** Spacing the probes by the round trip did not end it. [H50](H50-starved-fleet-collapses.md) ends it sooner only where hosts also report that they are late.

[A patch](../spikes/no-searches-while-all-links-queue.patch) that tries no relay while all of a node's links have a queue lowered the peak only from 2.7 to 2.6 s. The storm begins during the stall, which no node can tell from a cut. Its packets are relayed heartbeats and new handshakes.

Smaller storms of up to 400 ms come back every six seconds or so, long after the stall. `TestSearchesLetASharedQueueDrain` looks at one moment, so a change of timing can make it meet one.

**Left to try.** A lower threshold, which must be checked on slow and narrow lines.

**Test.** `TestSearchesDoNotLengthenASharedQueue` in `internal/link` is expected to fail.

**What a user would see.** After a short stall of a shared device, all links are seconds slow for 10 to 30 s.

**What it takes, and how often.** A proxy or a virtual switch carries every link, and has room for only two or three times the usual packets.
