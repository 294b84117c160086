# A206. When one group loses its majority, the Go client fails calls for the others

**State:** fixed.

**How it showed.** A model tester stopped one group of three, and went on calling for it. Of 2,000 writes to a healthy group, 301 failed after 10 s with "connection refused".

**Cause.** `CLUSTERDOWN` is about one group, but made the client avoid the node for all. Soon it avoided every node, and so chose among the dead ones too. The retries that this needed found the budget empty.

**Fix.** After `CLUSTERDOWN`, only that request goes elsewhere. The node is avoided once another has served the request, which shows that the fault was its own.
Avoiding by slot would have cost a failed attempt for each of 16,384 slots at a node that is cut off.

**Cost.** Other callers leave such a node one retry later.

**Test.** `TestANodeIsAvoidedForARefusalOnlyIfAnotherServesTheRequest` in `client`. The tester's script passes.
