# X12. A subscriber loses messages and is not told

**State:** partly fixed. At level 5 a subscriber gets every message of a `PUBLISH`, or is closed. For those of a committed script or transaction, an attempt failed.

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

**What remains.** A script's messages ride back with its reply, and the client's node posts them. They are lost in silence if that node dies just then, or gets none through for 2 s.

**The attempt that failed.** In [a patch](../spikes/outbox-of-scripts-messages.patch), the write leaves a *notice* in its group's data, and the node posts a *receipt* behind the messages. After 5 s the writing group's leader asks the channel's group for the receipt,
and has the subscribers closed if there is none. On real nodes a subscriber that had lost 100 messages was closed after 5.5 s, and one pipeline of scripts ran a fifth slower. It was merged, and undone within the half hour, for what a tester found.

- With no fault, a script that published to 60 slots had 27 subscribers closed, though all had their messages. The receipts took further rounds, and came too late.
- While one group was down, the notices of healthy groups waited until their receipts were forgotten, and their subscribers were closed again and again. Scripts that merely outrun the checks do the same, and the queue then has no bound.
- `remove-group` took the notices with it, so that loss stayed silent.

The first and last can be mended. The second is the design's own: a bound on the notices must either refuse writes while another group is down, which the manual of `9e828116` rules out, or drop notices, which is the bug again, or close subscribers who lost nothing.
Each such close loses more messages than the one that it reports. To have that leader deliver the text instead needs the same queue, and breaks the order of a connection's messages.

**Cost.** A message takes a sync on a majority, and takes room in the log until that is trimmed. Full disks refuse it with `OOM`. At first it could use the space that is kept for deletions, as a second tester found. Every replica keeps a board. A lagging subscriber of patterns is closed even if none of the dropped messages matched.

**Test.** In `internal/sim`: `TestASubscriberThatHasFallenBehindTheBoardIsClosed` and the marked form of `TestAMessageOutlivesItsLeader` failed before their fixes. `TestASubscriberIsToldOfAMessageThatEveryReplicaHasForgotten` and `TestASubscriberThatIsBehindFollowsItsSlotThroughSeveralMoves` test the rest.

| Test | Without | It said |
| --- | --- | --- |
| `TestAMessageReachesNoDisk`, on real nodes | the third fix | `the message is in` the logs. With only the erasure, `its copy differs from the others` |
| `TestAnErasedMessageClosesOnlyThoseWhoLackIt` | the board's check | `a subscriber that lost the first message got [2]; closed is false` |

The first passed four times of four, without the race detector, and the second is deterministic. `TestAScriptsMessageOutlivesItsWritersNode` is expected to fail.
