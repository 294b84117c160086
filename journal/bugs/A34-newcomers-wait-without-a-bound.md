# A34. While a line was full, requests on new connections waited over 5 s

**State:** fixed. No release had it.

**How it showed.** `TestPromises/choked-many-relay` broke `answer-in-3s` 318 times. The late requests had consecutive ports, were served a few at a time, and were reset when their node was killed.

**Cause.** A node that refused requests for a full line [accepted five connections a second](../crossing-clients.md). The rest waited in the kernel's queue, where no deadline reached them.

**Fix.** The node accepts at once, and spaces its replies to greetings instead. One that has waited 2 s gets `TRYAGAIN`, and its connection closes. A connection that has asked something of the cluster is never held.

**Cost.** None that we could see. In `crossing-clients` at a third of its scale, on two busy cores, 3.6, 5.0 and 7.7% of requests failed, against 4.8 and 7.1% before. It was not run at full scale.

**Test.** `go test ./internal/gateway -run EveryNewcomer`. It does not use a listener, so it cannot show the old wait; the scenario did.

**Review.** None yet.
