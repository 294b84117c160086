# A503. `UNSUBSCRIBE` drops messages that were published before it

**State:** fixed.

**How it showed.** A model tester sent `UNSUBSCRIBE` after a `PUBLISH` had been answered. Of 100 messages 83 never came, against 2 with `9e828116` and none with Redis. A subscriber that swapped a channel for a pattern, taking the new one first, lost 41 in 100 swaps.

**Cause.** A subscriber fetches its messages, and the command ended the subscription as soon as it was read. From level 5 a message's hint leaves together with the reply to its `PUBLISH`, so the race was mostly lost.

**Fix.** The command waits for the connection's earlier ones, takes the slot's present mark, and runs once the subscriber has fetched all up to there (`session/leaving.go`). If that fails or takes nearly 3 s, it still runs, and the connection is closed.
The further unsubscriptions of a pipeline use the same mark. `RESET` does not wait, and the manual says so: it also ends the login, which only the parser may do.

At first the mark and the messages were fetched in turn, within 2.3 s. On links of 300 ms that closed connections with no fault, as `TestAnUnsubscriptionOnTheSlowestLinksClosesNothing` in `internal/sim` showed with `closed is true`. Now a look of its own goes beside the one for the mark.

A model tester then showed that 300 `SUNSUBSCRIBE`s of different slots waited in turn, for 7.3 s, while socket.io's sharded adapter lost a new room's messages behind them. The first now looks ahead in the input, and catches up with all those slots at once.
`TestAPipelineThatLeavesManySlotsCatchesUpWithAllAtOnce` said `Parse gave 2; want 0` before that, and the tester's script passes.

**Cost.** An unsubscription takes one or two reads in turn, and later commands wait unread. While the group is down it closes its connection, which would have been closed within 5 s if it had kept a channel there.

**Test.** `TestEarlierMessagesPrecedeTheEndOfASubscription` in `internal/gateway/session` said `0 messages of 1 came first` without the fix, and the three other tests of `leaving_test.go` failed too. None has a goroutine or clock. The tester's script passes.
