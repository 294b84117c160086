# A1353. A socket.io server exits when another calls `fetchSockets`

**State:** partly fixed. The limit is four times as high, and no limit fits every answer.

**Found by** a tester, which was a model, on real nodes of 0.5.0 with no fault.

**How it showed.** A server had 3,000 browsers, and another called `fetchSockets`. The first exited with `ERR a message may be up to 1 MiB`.

**Cause.** The adapter answers in one message that describes all its browsers, and catches no error. A message had the limit of a value, though it is never stored.

**Fix.** Outside a transaction or script, a message may be 4 MiB. The limit was only the gateway's, so no level is needed.

**Why no more.** A message is one entry of the log, and a command may be 8 MiB. A board keeps 8 MiB, and a subscriber may leave that much unread, so a larger message would push out those beside it and close their subscribers.
Every replica holds a message in memory, so some bound must stay, and the adapter's answer has none. These were rejected without a patch:

- To answer with success and drop the message is a wrong answer.
- To close the connection with no reply makes ioredis send the message again for ever, and node-redis reject it as it does an error.

**Cost.** A message of 4 MiB took 0.13 to 0.85 s to reach its subscriber, on five nodes that shared three busy cores. Two that are published at once can push each other off the board, which closes their subscribers.

**Tests.** In `internal/gateway/session`, `TestAMessageMayBeLargerThanAValue` fails with the old limit, and `TestSocketIOsAnswerIsNeverRefusedForItsSize` is expected to fail. The tester's script passes.

**What a user would see.** A socket.io server with no handler for `unhandledRejection` exits, and the caller of `fetchSockets` times out.

**What it takes, and how often.** One answer or broadcast is over 4 MiB. Ask for a room's sockets, and not for all.
