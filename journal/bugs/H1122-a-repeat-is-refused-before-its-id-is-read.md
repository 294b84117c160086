# H1122. A repeat under `ONCE` gets `CROSSSLOT`, though its first copy ran

**State:** never released. It came with the fix of [H1102](H1102-a-fields-ttl-deletes-a-lent-hash.md).

**Found by** a tester, which was a model, on real processes.

**How it showed.** A transaction with `HEXPIRE` of an absent field outside its home ran on 0.5.0. Its node was upgraded, and the repeat got `CROSSSLOT` in place of the first reply.

**Cause.** The client's node refused the transaction before anything had looked at its ID.

**Fix.** Under `ONCE`, the node first probes the home for a recorded reply, as it does before `OOM`.

**What it leaves.** The refusal is not recorded under the ID, since a home of level 6 has no step for that. In a mixed cluster, a copy that reaches the home later through a node of 0.5.0 can still run.

**Cost.** One read of the home for each such refusal.

**Test.** `TestARefusedTransactionsIDIsLookedUpFirst` in `internal/loan`, which failed without the fix.
