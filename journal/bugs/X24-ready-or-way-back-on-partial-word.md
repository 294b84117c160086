# X24. `/readyz` and `upgrade` can go by too little of the cluster

**State:** partly fixed.

**How it showed.** [U2](U2-advice-after-finalize.md) and [O20](O20-cut-off-spare-is-ready.md) list these among their costs. The test stages the second, with and without a catalog.

**Cause.** Silence counts as good news in both.

**What was tried.** Since the fix of [C200](C200-emptied-founder-is-ready.md), a node with no replica is ready only while it reaches a leader. That holds only in a cluster with a catalog. Nothing was tried for `upgrade`.

**Left to try.** While a node is silent, `upgrade` should say that it cannot tell. The second form ends with level 3.

**Test.** `TestANodeThatHearsOnlyACutOffVoterIsNotReady` in `internal/core` is expected to fail.
