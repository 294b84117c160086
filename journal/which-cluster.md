# Which cluster a node without an ID may join

## The problem

A handshake keeps two clusters apart once both ends have a cluster ID. A node that is new, restored or emptied has none, and the first rules for it were three patches: ignore peers with an ID for one second,
believe any one voter of the catalog that has a leader, and go on ignoring unlisted peers while the catalog is born. After that second it heeded anybody. So one node that was left running from an earlier cluster under the same key could
give a new cluster its list of members, capture an emptied node, or fill the unborn catalog of a cluster that had already acknowledged writes ([C6](bugs/C6-two-clusters-one-founding.md)).

## What could tell two foundings apart

| Option | Verdict |
| --- | --- |
| `init` and `restore` draw an ID for each directory, and the cluster records those of its founders | It shows that a directory is new to the cluster. But so is that of a founder which a script gave to `init` again, and that must rejoin with no operator. The draw says nothing of which is meant. |
| The first founder draws a number for all | It was tried, and did [more harm than the bug](bugs/C6-two-clusters-one-founding.md). |
| The operator puts a random value in the cluster file | The key is that value already. Whoever reuses the one reuses the other. |
| `keygen` dates the key, and an old key founds nothing without `vouch` | It was built, and [failed](bugs/C1b-former-founders-given-to-init.md). It closes nothing inside its window, and stops a true first start whose key was made earlier, against the contract. |
| No group is born before the catalog | It removes the worst form. But one dead founder of the catalog would then stop every group's birth. |
| **Ignore a peer that already had an ID when the two met, until there is evidence that a minority cannot give** | **Chosen.** It needs no new message and no stored format. |

Nodes are prepared one at a time, from inputs that a script can replay, so nothing that they draw can be both common to one founding and different in the next. What differs is that an earlier cluster *has* an ID when the new nodes first meet it.

## The rule

Such a peer is a *stranger* (`core/clusterid.go`). A node that has met one completes no census, counts in nobody else's, and takes no `vouch` for an unborn replica. It takes an ID on any of these:

| Evidence | Who needs it | Without it |
| --- | --- | --- |
| Its own log of the catalog holds that birth, committed or not. | The catalog's voters, after a power cut at the moment when only their leader had the ID | They and that leader ignore each other for good. |
| A peer with that ID has a replica of the same birth as its own. | A voter that was down at the catalog's birth, or at `finalize` | Its group lacks it while most of the catalog is down. |
| Most of the catalog's voters, as it lists them, have that ID. | Every node at an ordinary birth, and a founder that starts late | |
| A peer has heard a majority of the catalog or of one of its groups for half a second, and no peer with another ID has. | An emptied node, whose file may list none of the catalog's present voters | It needs `--seed`. |
| Its replicas are empty or known to be old, it has met every node, and none has another ID. | The emptied majority of a small cluster | `vouch --accept-loss` ends no wait. |

The last two are not open to a node with a group that was born before its catalog, nor to one that is as `restore` left it. Each has something to lose, so it waits.

Peers that met before either had an ID are never strangers. Otherwise every birth and every `finalize` would drop messages while the ID spreads.

A stranger's heartbeats are still heard by a node that has committed nothing. They may show that it has run before, and that finding outlasts the stranger.

**A wrong guess:** that "a peer with a leader" would do for the fourth row. After a power cut that leader may need the very node that asks.

The fifth row was missing at first, and three tests on real processes failed: survivors that are a minority look just like strays. They were not changed.
By that row, founders that `init` has made can still take a lone stray's ID, if it has shown them to be old. They can then found nothing, so the group waits and names their disks.

## What it costs

- If most of a small cluster has lost its disks, those nodes learn from the survivors only once every node runs, or with `--seed`. Such a group needed an operator before too.
- A founder that was given to `restore` by mistake, after most of the catalog's founders were replaced, waits for `--seed` or to be emptied.
- An emptied node that reaches no majority, and no peer that does, stays empty until it can.

One capture by a minority is left. A founder that is empty or known to be old takes a lone stray's ID if it has met every node and none has another, which can be so only before the new catalog's birth. No test stages that with a stray.

## What no rule can close

An emptied node, or one that is as `init` left it, hears an earlier cluster that has a majority, and no node of its own. In another run there is no later cluster, and that majority is its own.
Its disk, its file, its key and all its messages are the same in both, and in the second it must rejoin with no operator. So it joins. It had no data, and its clients get the earlier cluster's answers. A new key prevents this.

## What was run

`internal/core/clusterid_test.go` stages each row and each exception, and each has a mutant in `founders.rules` that it catches. No test fails without the half second, which is there for a stray that wakes from a pause and finds old packets.
`TestTheClusterIDSpreadsUnderFaultsFromBirth` is new: faults strike a cluster with a catalog from its first moment, and every node must come by the ID with no operator.

The model has no cluster ID and no second cluster, so it was not changed. The rule only withholds answers from a census, which the model already allows.
