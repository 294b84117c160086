# L402. After an outage, followers rest again and again, and never stay caught up

**State:** fixed.

**Found by** the simulator, in cases 78, 121 and 1026 of `TestOutages`. A model traced them. It was not staged on real processes.

**How it showed.** On lines with three or four times the room that the load needs, the cluster had not caught up 4.3 s after a pause or a power cut. No request waited for a link.

**Cause.** The backlog filled a line, so some followers rested. A second later they caught up all at once, which filled it again. By then they counted as having kept up, so they rested again, every second.
The rule is as old as the rests. All three cases fail with the links as they were before the fixes of Q306, so changes of timing only drew them.

**Fix.** For half a second after its rest, a follower rests again only if requests wait for the line. That already held while it was behind.
Refusing a rest while another follower of the zone made up for one cured only one of the three cases.

**Cost.** None was seen. The marked tests of bursts measure 54%, 2.6% and 30.3%, against 57%, 2.6% and 29.5%.

**Test.** Those three cases failed without the fix (`the cluster has not caught up after 4.585592592s, and the ideal time is 772.796296ms`), and pass with it. They depend on the draw, and no test stages the cycle by itself. The whole simulator had not run on this fix when it landed.
