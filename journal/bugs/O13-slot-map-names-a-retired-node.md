# O13. The slot map sends clients to a retired node

**State:** fixed.

**How it showed.** Once the successor of a retired node was down, the map gave 8,192 slots to the retired one, which was off. That breaks promise 42.

**Cause.** Nobody watches a node that is in no group, so it was never known to be down.

**Fix.** The map leaves out retired nodes.

**Cost.** A node that is drained and off, but not marked `retired`, can still be named in this way.

**Test.** `TestSlotMapLeavesOutARetiredNode` in `gateway`.

**Review.** A model that did not write the fix read it, wrote the test, saw that fail without the fix, and ran the first reproduction again on real processes.
