# X12. A subscriber loses messages and is not told

**State:** partly fixed. At level 5 a subscriber gets every message of a `PUBLISH`, or is closed. The messages of a committed script or transaction can still be lost in silence.

**How it showed.** A model tester listed it from the manual. In the simulator, a subscriber whose node was paused for 12 s missed a message, and got the next.

**Cause.** The leader's board drops messages after 10 s or 8 MiB, and answered a look from before then with whatever was left.

**Fix.** The board remembers the last message that it dropped of each of the latest 16,384 topics or more. A look from before that gets an error, on which the node closes the connection.
One mark for the whole board would have closed every subscriber of a quiet channel.

**The second fix, at level 5.** A new leader could not know what its predecessor's board held. So a post is now a write, and every replica puts it on its board under the same mark: the slot's epoch and the entry's place.

- A board knows from which entry on it has seen the log. A look from before that is refused, and its subscriber closed.
- A parked look moves its mark on with each empty answer. Without that, a rolling restart would close every quiet subscriber.
- A mark names the group of its epoch. That group gives out the epoch's messages, and then the first mark of the next owner. So a subscriber follows up to 64 moves, however late.
- When the record of dropped topics overflows, one mark for each epoch takes its place.

To close all subscribers at each failover would lose more messages while they reconnect. To copy boards between replicas outside the log would be a second consensus. Neither was built.

**What remains.** A script's messages ride back with its reply, and the client's node posts them. They are lost if that node dies just then, or cannot reach the channel's group for 2 s.
To close that, the writing group would have to store them until the channel's group has taken them. That was not built.

**Cost.** A message takes a sync on a majority, and is in the log until that is trimmed. Full disks refuse it with `OOM`. At first it could use the space that is kept for deletions, as a second tester found. Every replica keeps a board. A lagging subscriber of patterns is closed even if none of the dropped messages matched.

**Test.** In `internal/sim`: `TestASubscriberThatHasFallenBehindTheBoardIsClosed` and the marked form of `TestAMessageOutlivesItsLeader` failed before their fixes. `TestASubscriberIsToldOfAMessageThatEveryReplicaHasForgotten` and `TestASubscriberThatIsBehindFollowsItsSlotThroughSeveralMoves` test the rest. `TestAScriptsMessageOutlivesItsWritersNode` is expected to fail.
