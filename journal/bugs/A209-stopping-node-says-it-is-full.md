# A209. A node that stops tells its lobby that it has too many clients

**State:** never released.

**How it showed.** A model tester stopped a node among impatient clients. 113 of them got `ERR max number of clients reached`, which says not to retry.

**Cause.** Stopping empties the lobby, and a connection that gets no place had one reply for both reasons.

**Fix.** A node that is stopping gives its usual `CLUSTERDOWN`. That costs nothing.

**Test.** `TestANodeThatStopsSendsItsAcceptQueueToAnotherNode`. The tester's script passes.
