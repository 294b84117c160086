# S402. Under `ONCE`, a command that may block and is too much work gets `TRYAGAIN` for ever

**State:** fixed.

**Found by** a model tester, on real processes. It came with level 5's rounds of waits, and was never released.

**How it showed.** `ONCE XREADGROUP` over a large backlog got `TRYAGAIN` after 2 s at every try, in place of its page or its error. The group ran it over and over meanwhile.

**Cause.** A request that the meter stops is postponed if it might fit in an entry of its own. That was judged by the work of its run alone, without the look-up of its round before it.
So one that passed the limit by less than that look-up seemed to lack only room.

**Fix.** It is judged by all the work since the request began, which also covers the second run for a page. Level 4 charges nothing before a run, and does as it did.

**Cost.** None.

**Test.** `TestATryThatHasItsEntryToItselfIsNeverPostponed` in `internal/kv` failed without the fix, with `got "", and postponement 2`. It uses no goroutine or clock, and was not repeated. Both of the tester's scripts pass.
