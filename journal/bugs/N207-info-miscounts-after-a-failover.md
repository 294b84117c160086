# N207. For a second after a change of leader, the nodes' counts of keys do not add up

**State:** open.

**How it showed.** [A19](A19-info-counts-no-keys.md) lists it among its costs. It was not staged.

**Cause.** Once a second each node adds up the groups that it leads, and nodes do so at different moments.

**What was tried.** Nothing was tried.

**Left to try.** Count again at each change of leader. That narrows the gap and cannot close it, since a tool asks the nodes one after another.

**Test.** None.
