# A265. A node in a zone that is cut off says that it is healthy

**State:** fixed. It came with the fix of [L205](L205-last-voter-refuses-other-groups.md), and was never released.

**How it showed.** A model tester cut off a zone. A node that shared no group with the rest of it refused every request, but its `/healthz` gave 200, and its slot map named itself.

**Cause.** Any packet put it in touch, even from a node that was cut off with it.

**Fix.** Such a node calls and counts only other zones, unless its own has a majority of some group. Nodes that share a group within the zone judge as they did in `9e828116`, by their heartbeats.

**Cost.** None is known.

**Test.** `TestAnswersFromItsOwnZoneDoNotPutANodeInTouch` in `internal/sim` failed before the fix.
