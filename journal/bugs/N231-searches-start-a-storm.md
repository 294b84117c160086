# N231. Searches for a relay still start a storm in a queue that all links share

**State:** open.

**How it showed.** The fix of [H32](H32-searches-keep-a-shared-queue-full.md) left it. On a simulated network, a stall of 0.3 s has become a queue of 2.5 s three seconds later.

**Cause.** Late answers are taken for silence, and each search crosses the device twice. A node stops searching only once round trips pass two seconds, and never while it has one prompt link.

**What was tried.** Spacing the probes by the round trip did not end it. [H50](H50-starved-fleet-collapses.md) ends it sooner only where hosts also report that they are late.

**Left to try.** A lower threshold, which must be checked on slow and narrow lines.

**Test.** `TestSearchesDoNotLengthenASharedQueue` in `internal/link` is expected to fail.
