# X12. A subscriber loses messages and is not told

**State:** fixed, from level 5. A subscriber gets every message, or is closed.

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

**The third fix: no text on a disk.** That second fix broke another promise, since the log is stored. Now an entry keeps its texts in memory and on the wire, and is *erased* on its way to a disk: they become zeros, and each topic is marked.
A machine is only ever given the erased form, so replicas agree whichever form they had. A board that has only that form closes the subscribers who still lack the message. That takes a restart, or catching up from the archive.

We first meant to log only a number, and keep the text at the leader. But then every failover would close the subscribers of busy channels. The channel's name and the message's length do reach the disk.
So does the text of a script's or transaction's message, as part of that write and its stored reply, as in `9e828116`.

**The fourth fix: scripts and transactions.** Their messages ride back with the reply, and the client's node posts them. They were lost in silence if that node died, or could not reach the channel's group.

- The write now leaves a *notice* in its group's data, for each slot that it has messages for. The node posts a *receipt* behind that slot's last message, if none of them failed. The channel's group stores it as it does an internal ID, so it moves with the slot.
- After 5 s the writing group's leader asks for the receipt. If there is none, it posts an erased message on each topic, which closes the subscribers. Only then does the notice go.
- Notices for a group that is down go to the back of the queue, where old ones for the same topics are merged.

To have that leader deliver the text itself would close nobody. But the message would come seconds after its connection's later ones, against the promised order, and twice if the receipt had been forgotten.

**Limits.** A subscriber is told some seconds after the loss, and may get later messages first. One that subscribed since is closed too, and so are all if a notice waits for over a minute, when its receipt is forgotten.
A notice is lost with its group's data, as when the group is removed or restored within those seconds.
Receipts were first stored under the writer's date, which a group whose clock was a minute ahead could not keep. They now go by their own group's clock.

**Cost.** A message takes a sync on a majority, and takes room in the log until that is trimmed. Full disks refuse it with `OOM`. At first it could use the space that is kept for deletions, as a second tester found. Every replica keeps a board. A lagging subscriber of patterns is closed even if none of the dropped messages matched.
On five real nodes and two busy cores, one pipeline of scripts that publish ran 15,700 a second after the fourth fix, and 19,800 before, in one run each. Each slot that a script publishes to costs it as much work as setting a key.

**Test.** In `internal/sim`: `TestASubscriberThatHasFallenBehindTheBoardIsClosed` and the marked form of `TestAMessageOutlivesItsLeader` failed before their fixes. `TestASubscriberIsToldOfAMessageThatEveryReplicaHasForgotten` and `TestASubscriberThatIsBehindFollowsItsSlotThroughSeveralMoves` test the rest.

| Test | Without | It said |
| --- | --- | --- |
| `TestAMessageReachesNoDisk`, on real nodes | the third fix | `the message is in` the logs. With only the erasure, `its copy differs from the others` |
| `TestAnErasedMessageClosesOnlyThoseWhoLackIt` | the board's check | `a subscriber that lost the first message got [2]; closed is false` |
| `TestTheSubscribersOfAScriptsLostMessageAreClosed`, and three more beside it | the leader's rounds | `lost a committed script's message: it got [], and closed is false` |
| `TestAReceiptFollowsOnlyMessagesThatWereAllPosted` | that rule | `1 calls followed the second; want 0 receipts` |

The first passed four times of four, without the race detector, and the others are deterministic. On real nodes, we killed the writer's node under a pipeline. The subscriber lost 100 messages and stayed connected before the fourth fix, and was closed after 5.5 s with it.
