# X12. A subscriber loses messages and is not told

**State:** partly fixed. A subscriber that falls behind is closed. Losses at a change of leader, in a move, or from a committed script are still silent.

**How it showed.** A model tester listed it from the manual. In the simulator, a subscriber whose node was paused for 12 s missed a message, and got the next.

**Cause.** The leader's board drops messages after 10 s or 8 MiB, and answered a look from before then with whatever was left.

**Fix.** The board remembers the last message that it dropped of each of the latest 16,384 topics or more. A look from before that gets an error, on which the node closes the connection.
One mark for the whole board would have closed every subscriber of a quiet channel.

A new leader cannot know what its predecessor's board held. To close all subscribers at each failover would lose more messages while they reconnect, so that was not tried.

**Cost.** A leader keeps up to about 3 MB of those marks. A lagging subscriber of patterns is closed even if none of the dropped messages matched.

**Test.** `TestASubscriberThatHasFallenBehindTheBoardIsClosed` in `internal/sim` failed before the fix. `TestASubscriberIsToldOfAMessageThatWasLostWithItsLeader` is expected to fail.
