# A506. A socket.io server can exit as its node stops

**State:** open. No fix was tried, since it was found last. `9e828116` has it.

**How it showed.** A model tester sent `SIGTERM` to the node of a socket.io server while browsers were leaving. The server used the sharded adapter on node-redis, with no handler for `unhandledRejection`.
It exited in 1 of 10 runs with a browser leaving every 10 ms. With one every millisecond it exited in 2 of 3, as it did on `9e828116`. Redis was not tried.

**Cause,** by reading. A stopping node answers the commands that it has read, and closes. A `SUNSUBSCRIBE` that is on its way gets no answer, node-redis rejects it, and the adapter ignores that promise.

**Left to try.** Go on reading while a connection drains, and close it at a quiet moment. That only narrows it, since a command can always cross the close.

**Test.** `TestAStoppingNodeAnswersAnUnsubscriptionThatIsOnItsWay` in `internal/gateway` is expected to fail. It ran 300 times on the fake clock, and 300 under the race detector.

**What a user would see.** A socket.io server with no handler for `unhandledRejection` exits.

**What it takes, and how often.** It uses the sharded adapter on node-redis, and its node stops just as a browser leaves. Add that handler.
