# A503. `UNSUBSCRIBE` drops messages that were published before it

**State:** partly fixed. For an unsubscription that cannot catch up within its 3 s, an attempt failed.

**How it showed.** A model tester sent `UNSUBSCRIBE` after a `PUBLISH` had been answered. Of 100 messages 83 never came, against 2 with `9e828116` and none with Redis. A subscriber that swapped a channel for a pattern, taking the new one first, lost 41 in 100 swaps.

**Cause.** A subscriber fetches its messages, and the command ended the subscription as soon as it was read. From level 5 a message's hint leaves together with the reply to its `PUBLISH`, so the race was mostly lost.

**Fix.** The command waits for the connection's earlier ones, takes the slot's present mark, and runs once the subscriber has fetched all up to there (`session/leaving.go`). If that fails or takes nearly 3 s, it runs all the same.
The further unsubscriptions of a pipeline use the same mark. `RESET` does not wait, and the manual says so: it also ends the login, which only the parser may do.

At first the mark and the messages were fetched in turn, within 2.3 s. On links of 300 ms that closed connections with no fault, as `TestAnUnsubscriptionOnTheSlowestLinksClosesNothing` in `internal/sim` showed with `closed is true`. Now a look of its own goes beside the one for the mark.

A model tester then showed that 300 `SUNSUBSCRIBE`s of different slots waited in turn, for 7.3 s, while socket.io's sharded adapter lost a new room's messages behind them. The first now looks ahead in the input, and catches up with all those slots at once.
`TestAPipelineThatLeavesManySlotsCatchesUpWithAllAtOnce` said `Parse gave 2; want 0` before that, and the tester's script passes. The look ahead ends at any data command, since with those in between its cost was quadratic: 11.7 s for 1,000.

**What remains, and the attempt that failed.** In a fault the earlier messages cannot be fetched within the 3 s in which every command is answered, and after the confirmation none may come. So they are dropped, or the connection is closed.
We first closed it, which [a patch](../spikes/late-unsubscriptions-close.patch) restores. A tester showed that a move of slot 0 on links of 200 ms then closed 10 of 10 subscribers, who lost the messages of the channels that they wanted to keep. And in an outage of 2 s such a close ended a socket.io server on node-redis. Both of those scripts now pass. That was worse than losing the last ones of a channel that they were leaving.

Any other close, as in a rolling restart, could still find unsubscriptions waiting, and so end that server. Channels of socket.io's shape therefore do not wait at all: its adapter leaves a room only once that is empty.
`TestSocketIOsUnsubscriptionsAreAnsweredAtOnce` tests that. Only the tester's scripts were seen to fail without it, or without the end of the look ahead.

**Scripts' messages.** A script is answered before its messages are posted. A model tester lost 22 of 60 that the subscriber's own connection had published, and 23 of 60 from another; 0.4.0 lost 12 and 3.
The command first came to wait for its own connection's queued messages, as a `PUBLISH` does. It now also asks every group for the newest messages in its outbox, and waits until those are posted (`session/outboxwait.go`).
On five real nodes, a script and then another connection's `UNSUBSCRIBE` lost 62 to 113 messages of 300 in 0.4.0, 50 to 176 before this, and none of 900 since. Below level 6 nothing has changed.

- We first asked the outboxes beside the marks, to save a round. But a message can be posted and trimmed between the two reads, so the marks now come second.
- To delay the script's reply until its messages are posted would need no reads. It would add a commit to every script that publishes, and was not built.
- To ask only the groups that have published on the slot before would miss each group's first message.
- The wait ends after 1 s, or one dead group would hold up every unsubscription for 3 s.

**Cost.** An unsubscription takes two to four reads in turn, and later commands wait unread. Just after a script it took 4.0 to 4.8 ms, where it had taken 1.7. The first read goes to every group.
A node has one such read under way for each group, which all its clients share (`core/surveys.go`). That was not measured with hundreds of groups.

**Test.** `TestEarlierMessagesPrecedeTheEndOfASubscription` in `internal/gateway/session` said `0 messages of 1 came first` without the fix, and the three other tests of `leaving_test.go` failed too. None has a goroutine or clock. The tester's script passes. `TestAnUnsubscriptionInAFaultDropsNoEarlierMessage` is expected to fail.
`TestAnUnsubscriptionFollowsAScriptsMessage` in `internal/sim` has lost its mark, and two mutants in `outbox.rules` cover the wait.

**What a user would see.** A subscriber misses messages that were published just before its `UNSUBSCRIBE`, and is not told.

**What it takes, and how often.** Its node cannot fetch them within 3 s, as in an outage, or a move of their slot on slow links. Or the channel has socket.io's shape, which is left at once. Or another connection's script or transaction published them, and its group cannot deliver them within 1 s, or has yet to be finalized.
