# X24. `/readyz` and `upgrade` can go by too little of the cluster

**State:** fixed.

**How it showed.** [U2](U2-advice-after-finalize.md) and [O20](O20-cut-off-spare-is-ready.md) list these among their costs. The test stages the second, with and without a catalog.

**Cause.** Silence counts as good news in both.

**Fix.** Since [C200](C200-emptied-founder-is-ready.md), a node with no replica is ready only while it reaches a leader. That now holds without a catalog too, from the first time that anybody asks it.

While a node is silent and all the others know the new level, `upgrade --back` names no node to restart, and says which one must answer. `--json` lists those as `may_be_raised`.

**Cost.** If a faulty release keeps a node down after the last wave, start that one with the old program first.

**Test.** `TestANodeThatHearsOnlyACutOffVoterIsNotReady` in `internal/core`, and `TestNoNodeGoesBackWhileASilentOneMayHaveBeenRaised`.
