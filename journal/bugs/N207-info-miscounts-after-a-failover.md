# N207. For a second after a change of leader, the nodes' counts of keys do not add up

**State:** open.

**How it showed.** [A19](A19-info-counts-no-keys.md) lists it among its costs. It was not staged.

**Cause.** Once a second each node adds up the groups that it leads, and nodes do so at different moments.

**Why no fix is possible.** In calm, exactly one living node must count each key. When that node dies, another must take the key over. A tool that asks the first before the death, and the second after the takeover,
gets two answers that are each right for a calm cluster, and counts the key twice. Counting again at each change of leader would only shorten the second in which that is likely, and was not built.

**Test.** `TestInfoCountsAKeyOnceThroughAFailover` in `test/clients` is expected to fail.

**Review, by a model.** It finds that the argument for what remains stands.
