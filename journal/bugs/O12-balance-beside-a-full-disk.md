# O12. `balance` does not end while one disk is full

**State:** fixed.

**How it showed.** It caused about 60 elections in 45 s, and some writes got `OOM`.

**Cause.** The full node led least, so it was given leads, and it handed each one on again.

**Fix.** No lead is moved to a node whose disk is full.

**Cost.** None.

**Test.** `TestNoLeadIsMovedToAVoterThatCannotTakeIt` in `admin/operate`.

**Review.** A model that did not write the fix read it, wrote the test, saw that fail without the fix, and ran the first reproduction again on real processes.
