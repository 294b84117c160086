# X9. A late copy of a pop under `ONCE` takes an element after its retry got a null

**State:** fixed, from level 5.

**How it showed.** A model tester delayed one node's packets by 1.5 s, sent it `ONCE id BLPOP jobs 0.7`, and closed the connection. The retry at the leader got a null. An element that was pushed next went to the first copy, and so to nobody.

**Cause.** A null was recorded only for the try that had got it. A try from another node was a new request under an unused ID.

**Fix.** Before a wait under an ID gives its null, it writes that its round is over, and learns in the same step whether another copy has popped. A try runs only if it names the present round.
Any other takes nothing and is told the round, and its node tries again only if the client is still connected.

The suggested fix was to record the null as the ID's reply. But the manual tells programs to keep an ID after a null until it gets an element, and they would have had nulls until it expired.

**Limits.** A first connection that is dead, but that its node still takes for open, looks just like a client that waits again under its ID. It can take an element, which stays under the ID. So the manual still advises to keep the ID.

**Cost.** A wait under `ONCE` that times out takes one more write, and so does each later wait under that ID. Each try reads one more key. Below level 5 the first of those writes is logged, and does nothing.

**Test.** `TestALatePopTakesNothingOnceItsRetryHasHadANull` in `internal/sim` failed before the fix. The tester's script passes.
