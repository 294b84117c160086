# N207. Around a change of leader, the nodes' counts of keys do not add up

**State:** partly fixed. Nodes count anew at each change of a leader. For a sum whose questions straddle the change, no fix is possible.

**How it showed.** [A19](A19-info-counts-no-keys.md) lists it among its costs. It was not staged.

**Cause.** Once a second each node adds up the groups that it leads, and nodes do so at different moments.

**Fix.** A node also counts as soon as it sees a leader come or go.

**Why no fix is possible for the rest.** In calm, exactly one living node must count each key. When that node dies, another must take the key over. A tool that asks the first before the death, and the second after the takeover,
gets two answers that are each right for a calm cluster, and counts the key twice.
One that asks the second before the takeover, and cannot reach the first, misses the key. No node can answer for the whole cluster, since the tool adds up the answers.

**Test.** `TestInfoCountsAGroupAsSoonAsItHasALeader` tests the fix. Without it, a new leader's node counted the key after up to 787 ms, and 453 ms at the median. With it the test passed three times of three. `TestInfoCountsAKeyOnceThroughAFailover` in `test/clients` is expected to fail.

**Review, by a model.** It finds that the argument for what remains stands.

**What a user would see.** The sum of the nodes' key counts in `INFO` misses a group, or counts it twice.

**What it takes, and how often.** A leader changes while the tool is asking the nodes. No fix is possible. `DBSIZE ALL` is right.
