# H3. The slot map names a node that nobody watches

**State:** fixed.

**How it showed.** A node that was replaced and switched off got 8,192 slots when another node of its zone died. [O13](O13-slot-map-names-a-retired-node.md) mended that only for a node that is marked `retired`.

**Cause.** The map took every node that was not known to be down, and nobody watches a node that is in no group.

**Fix.** The map leaves out such a node, unless it is the one that was asked and no member of any group is up in its zone.

**Cost.** A spare takes no share of cluster clients while its zone has a member. In a zone of spares alone each names itself, so their maps differ.

**Test.** `TestSlotMapNamesNoNodeWhoseDeathWouldGoUnnoticed` in `gateway`.

**Review.** Nobody else has tried to break it yet.
