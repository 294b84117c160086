# L208. A relayed path over two lossy links is taken for a full line, and reads are refused

**State:** fixed.

**Found by** case 17 of `TestLinesThatCarryPlainResendsCostNoRequest`, when an unrelated change drew the simulator's cases anew.

**How it showed.** Lines with room for four times the load lost half of their packets. For 0.6 s, one node's reads of one group got `TRYAGAIN overloaded`: 44 of 23,952 requests.

**Cause.** The direct link had lately counted as full, so the leader's replies had moved to a relay. That path crossed two lossy lines, and lost 79%. So much loss counts as overflow even without a queue, and the rate was cut four times, to 65 kB/s.
Our first guess was that the direct link had wrongly shrunk its packets. It had not.

**Fix.** The rate is not cut for a relayed path that has no queue, while the direct link works and has room. Why the replies stayed on the worse path for a second was not traced.

**Cost.** A policer on a relay's line no longer slows a sender whose direct link has room.

**Test.** That case, unchanged, fails without the fix and passes with it. The bug was not staged on real processes.
