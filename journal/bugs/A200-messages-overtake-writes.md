# A200. A message from a transaction or script overtakes earlier writes and messages

**State:** fixed.

**How it showed.** Two model testers pipelined `SET` and a transaction with `PUBLISH`, in two groups. In 39 of 40 tries the subscriber got the message and then read the old value. Two scripts' messages came swapped. It took no fault.

**Cause.** A connection's slots run side by side. A plain `PUBLISH` waited for earlier commands, but the messages of a transaction were sent as soon as its own reply came.

**Fix.** Such messages are kept in the order of their requests, and each is released once all earlier requests are answered. Its 2 s begin then.
Releasing them with their reply would have been simpler, but a client that reads late would then have delayed or lost its messages.

**Cost.** A message waits for the slowest earlier command of its connection.

**Test.** `TestATransactionsMessageFollowsEarlierWritesAndMessages` in `internal/gateway/session`. Both testers' scripts pass.
