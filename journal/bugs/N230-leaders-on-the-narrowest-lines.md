# N230. Leaders are lost on lines that are very narrow, or narrow and lossy

**State:** partly fixed.

**How it showed.** The fix of [L5](L5-too-narrow-line-costs-leaders.md) holds only above a fifth, and the guarantees admit the second form. An older sweep counted 90 to 290 changes. Three simulated cases on this code, with room for 15% and 30% loss for four seconds, changed no leader.

It can also show at just a fifth. Case 5 of `TestALineThatIsFarTooNarrowCostsNoLeader` once drew it: in the first 400 ms of the overload, behind a buffer of 5 ms, a leader got no heartbeat from three followers, and resigned.
Those followers had yet to cut their rates, and one still sent all its copies. That case passes now only because a change of timing drew it anew.

**Cause.** Heartbeats share the line that overflows, and are lost with the rest.

In those first moments the line is offered up to 26 times its rate, and so little gets through that the links measure no queue. So they did not repeat their heartbeats, as they do on a full line.

**Fix.** On a quick, busy path that loses over 80%, a heartbeat is repeated at random moments until the next is due. In the first second of twelve cases at a fifth of the room, followers lost their leaders 49 times before, and 14 times with it.
Stopping the copies on such a path made no difference by itself, and was not kept.

**Cost.** Such a path carries about four more small packets in every 30 ms.

**What is left.** With a tenth of the room and 30% loss, 7 to 13 leaders still change in two seconds, as before.

**Test.** Case 5 of `TestALineThatIsFarTooNarrowCostsNoLeader` had drawn the bug again, and failed without the fix (`1 leaders changed, with 15 nodes, room 0.2`). That depends on the draw. The fix was not shown on real processes. `TestTheNarrowestLinesCostNoLeader` is marked.

**What a user would see.** Leaders change during an overload.

**What it takes, and how often.** The lines have room for a fifth of the load or less, or are too narrow and also lose 30% or more.
