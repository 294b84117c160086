# A1. ioredis sends `EXEC` where nothing is watched

**State:** partly fixed. The resend after a refusal is fixed. The change of the slot map is open.

**How it showed.** Dispatcher A watched a driver and found it free. B took the driver. A's transaction then succeeded and overwrote B, and neither saw an error.
It took ioredis's cluster client, and either one `TRYAGAIN` or `CLUSTERDOWN` in answer to `EXEC`, or a change of the slot map between `WATCH` and `EXEC`.

**Cause.** Watches belong to a connection, and any reply to `EXEC` ends them. ioredis resends from `MULTI` to `EXEC` after a refusal. It also sends each transaction
to the slot's present owner, wherever the `WATCH` went.

**Fix.** A watched transaction gets no reply that a client resends after (`8850632`, `990bb8c`, `393e9ca`). A refused `EXEC` answers nil, or `EXECABORT` if it has an ID.
A command that finds no memory gets `ERR`.

For the map, the node that holds the `WATCH` can only close that connection. We tried it, by killing the node: ioredis tells the application nothing, and sends `EXEC` to the
new owner. That node cannot tell two runs apart. In one, the client watched at another node, and must be refused. In the other, it never watched, and must be served. Both send it the same bytes.
Two ways are left, and neither was tried, because each breaks the promise that standard commands behave as in Redis. A node could refuse `WATCH` to every connection that names ioredis, plain clients included.
Or `WATCH` could be logged, at a new level, so that the group aborts unwatched transactions on that key from the same address.

**Cost.** A refused `EXEC` looks like an abort, so the client learns of an overload only at its next `WATCH`.

**Test.** `go test ./internal/gateway -run 'ClientsResendAfter|ThatHasFailedStill|IORedisOverlooks'`. Each of the three failed with its part of the fix taken out.
The first reproduction, with ioredis and a node that loses its majority, was run again twice and held. With a changed map it still shows.
`go test ./test/clients -run KeepsAWatch` shows that, and is expected to fail.

**Review.** Two reviewers each found a fault. A large transaction that failed gave up its watches, and then got `TRYAGAIN` after all (Y7, `990bb8c`).
And ioredis overlooks Redis's usual text of `EXECABORT` when it decides to resend a pipeline. So a watched transaction with an ID, followed by a refused `GET`, still ran unguarded on real nodes.
`393e9ca` gives that abort a text of its own, and the same run then held.

A third reviewer read `393e9ca` beside ioredis's code for resends, and found no fault. It needs no new level: the text is made by the connection's own `kv.Transaction`, for an `EXEC` that
did not run, and no log entry produces or stores it. That reviewer did not run the first reproduction again.
