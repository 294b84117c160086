# L209. A node that shares no group with its zone cannot tell a lossy host from a lossy line

**State:** fixed.

**Found by** `TestAZoneLearnsOfASickNodeInFiveSecondsAndForgetsSlowly`, when an unrelated change drew the simulator's cases anew.

**How it showed.** A host that lost half of what it was sent had not called itself `lossy-host` after five seconds. The trace then showed the opposite fault too: behind a lossy line, a sound host called itself that in 8 of 8 cases.

**Cause.** A node blames its host only if its links within the zone lose packets too. It learns of inbound loss from reports that travel with heartbeats, and these links have none. So the figure was zero, except that a second of silence counts as total loss.
The node asks once in 1.02 s, so sooner or later any such link seemed cut for a moment. The test had passed only by that.

**Fix.** On such a link the node counts the gaps in the numbers of the last 32 packets. While it has the symptom and no verdict, it asks eight times a second, so that there are packets to count.
Asking more often was first tried alone. It removed the silences, and with them every verdict.

**Cost.** Behind a lossy line, such a node exchanges up to 24 more small messages a second within its zone.

**Test.** `TestALinkWithoutHeartbeatsTellsALossyHostFromALossyLine` in `internal/core` fails without the fix, as does the test that found it. The bug was not staged on real processes.
