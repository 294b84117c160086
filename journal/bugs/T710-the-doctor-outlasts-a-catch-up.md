# T710. The test of catching up can end before the doctor does

**State:** fixed. The test was wrong, and the product is unchanged.

**How it showed.** `TestANodeThatWasAwayIsSeenToCatchUpFromTheArchive` waited in vain for `doctor` to say that a node was catching up, once in the gate and in one of four runs after it.

**Cause.** `doctor` usually takes 1.5 s, but watches for 6 s when a link has just looked full, as the capped link to the returning node sometimes does. That happened in 4 of 32 looks. The node was behind for only about 7 s, so such a look ended when there was rightly nothing to say. We did not measure how often 0.4.0 takes the long look.

**Fix.** The node misses 64 MiB, and not 32. The checks and the bound on memory are the same.
