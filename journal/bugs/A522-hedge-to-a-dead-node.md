# A522. The Go client spends its one hedge on a dead node

**State:** fixed.

**How it showed.** A model tester killed one node of a zone of three, and later froze the owner of a key. Three or four clients of sixteen waited 3.5 s, where a silent node should cost milliseconds.

**Cause.** A hedge that failed at once was not repeated, and only a first attempt could mark a node as bad.

**Fix.** Such a node is avoided, and the request is hedged again, within the same budget. Any doubt that the failed hedge left is kept.

**Test.** `TestAHedgeThatFindsItsNodeDeadGoesToAnother` ended with `context deadline exceeded` without the fix. It passed 100 times, and 30 under the race detector. The tester's script passes.
