# X12. A subscriber loses messages and is not told

**State:** fixed at level 5. A subscriber gets every message, or is closed. From level 6, [an outbox](../ordered-messages.md) takes the place of the notices below.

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

**What that left.** A script's messages ride back with its reply, and the client's node posts them. They were lost in silence if that node died just then, never got the reply, or gave them up.

**The attempt that failed.** In [the first outbox](../spikes/outbox-of-scripts-messages.patch), the write leaves a *notice* in its group's data, and the node posts a *receipt* behind the messages. After 5 s the writing group's leader asks the channel's group for the receipt,
and has the subscribers closed if there is none. On real nodes a subscriber that had lost 100 messages was closed after 5.5 s, and one pipeline of scripts ran a fifth slower. It was merged, and undone within the half hour, for what a tester found.

- With no fault, a script that published to 60 slots had 27 subscribers closed, though all had their messages. The receipts took further rounds, and came too late.
- While one group was down, the notices of healthy groups waited until their receipts were forgotten, and their subscribers were closed again and again. Scripts that merely outrun the checks do the same, and the queue then has no bound.
- `remove-group` took the notices with it, so that loss stayed silent.

We took the second fault for the design's own. It came from having the leader check *every* notice, at the pace of its slowest group. To have that leader deliver the text instead would break the order of a connection's messages.

**The fourth fix: the node removes its own notices.** The write still leaves a notice of its topics in its group's data (`kv/outbox.go`). There are no receipts. The session tells its node when a write's messages are done, and the node removes the notice (`core/notices.go`).

| The first outbox's fault | Now |
| --- | --- |
| Slow messages closed their subscribers | A session renews the notices of waiting messages. The leader takes one over only in the fourth of its 3 s rounds with no renewal. Rounds are entries, so no clock matters, and a group that is down ages nothing. |
| A group that was down clogged the queue | Notices are removed as fast as they come. A node that gives a message up keeps only its topic, in a set, and posts an erased message there until that succeeds, for each group apart. One notice of its own holds the set, in case it dies. |
| The queue had no bound | The set holds 128 KiB of names. A further topic stands for its whole slot. |
| `remove-group` dropped notices | A group is not retired while it has any. |

A leader that takes a notice over treats it as such a loss of its own. A node that is told to stop first settles its notices, for up to 3 s.
We considered keeping notices only in the replicas' memory, which a restart of the group would lose, and keys in order of date, whose scan would pass every notice that was ever removed. They are listed in 256 fixed keys instead.

A model tester found that one lost message closed *every* subscriber of patterns, so a client that reset its connection behind a script cost all socket.io servers their broadcasts. A look for patterns now gets the erased message's channel, and only a match closes.
`TestTheSubscribersOfAScriptsLostMessageAreClosed` said `subscriber 1 got 0 messages of 0, and closed is true` before that, and the tester's script passes.
Such a reset still loses that script's messages, and closes their own subscribers. Its node gives the write up, so that it cannot run late ([A202](A202-closed-clients-commands-run.md)).

**Cost of the fourth fix.** A write that publishes changes three more keys, and is followed by a third write, which a node's connections share. On three nodes and two cores, in three alternating runs, one client's scripts fell from 417 to 425 a second to 384 to 391, and pipelines of 100 from 20,000 to 20,800 to 15,300 to 16,800.
A subscriber is told of a dead node's loss after 9 to 12 s, and may get later messages before that. One that lost nothing is closed only after a fault: its writer's node died, or could not reach the writing group for 9 s, between a post and the removal of its notice;
a post stayed in doubt for 3 s; or it subscribed between a loss and its notice. With twelve busy writers on two cores, a kill closed most of the subscribers of that node's channels. To tell those apart would need the receipts again.

The tester's five scripts against the first outbox pass on real processes. So does a rolling restart under 12 writers, with links of 0 and 100 ms, which closed nobody.

| Test, in `internal/sim` | Without | It said |
| --- | --- | --- |
| `TestTheSubscribersOfAScriptsLostMessageAreClosed`, `TestANodeThatCannotPostLosesNoMessageInSilence` | notices | `subscriber 0 lost a committed script's message: it got [], and closed is false` |
| `TestALossOfVeryManyChannelsClosesTheSubscribersOfTheirSlot` | the topic for a whole slot | the same |
| `TestALongBacklogOfMessagesClosesNobody` | renewals | `subscriber 0 got 13 messages of 40, and closed is true` |

They are deterministic, as are `TestMessagesThatWerePostedCloseNobody` and the tests of `kv/outbox_test.go` and `session/backlog_test.go`, which were not all seen to fail.

**Cost of the earlier fixes.** A message takes a sync on a majority, and takes room in the log until that is trimmed. Full disks refuse it with `OOM`. At first it could use the space that is kept for deletions, as a second tester found. Every replica keeps a board. A lagging subscriber of patterns is closed even if none of the dropped messages matched.

**Their tests.** In `internal/sim`: `TestASubscriberThatHasFallenBehindTheBoardIsClosed` and the marked form of `TestAMessageOutlivesItsLeader` failed before their fixes. `TestASubscriberIsToldOfAMessageThatEveryReplicaHasForgotten` and `TestASubscriberThatIsBehindFollowsItsSlotThroughSeveralMoves` test the rest.

| Test | Without | It said |
| --- | --- | --- |
| `TestAMessageReachesNoDisk`, on real nodes | the third fix | `the message is in` the logs. With only the erasure, `its copy differs from the others` |
| `TestAnErasedMessageClosesOnlyThoseWhoLackIt` | the board's check | `a subscriber that lost the first message got [2]; closed is false` |

The first passed four times of four, without the race detector, and the second is deterministic.
