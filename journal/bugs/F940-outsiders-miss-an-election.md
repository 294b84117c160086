# F940. A node outside a group waits up to 300 ms after an election

**State:** fixed.

**How it showed.** In the simulator, a silent leader was replaced after 408 ms. Its members' clients were all answered by 418 ms, and other nodes' by 726. Clients that hedge often turn to such a node.

**Cause.** A member keeps no request that it passes on, so those that it gave to the silent leader were lost. Their origin sent one again only when it was 300 ms old, even if it knew of the new leader.

**Fix.** A member notes which outsiders' requests it has passed on since it last heard its leader, and tells them of the next one. An outsider that learns of a later term sends all that group's requests again.

**Cost.** One message to each such node, and one more copy of its requests that were in flight, for each change of leader. A member that runs 0.4.0 tells nobody, and its outsiders go on asking.

**Test.** `TestANodeOutsideAGroupIsServedAsSoonAsASilentLeaderIsReplaced` in `internal/core`.
