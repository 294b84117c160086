# What each level changed

A *level* is a version of the stored formats, messages and commands. This release opens data of every level, and can run
beside 0.4.0, the release of level 5. Earlier releases had no version numbers, so the table gives their commits.

| Level | Release | What it added |
| --- | --- | --- |
| None | `94cc91b` | The oldest backups that can be restored |
| 1 | `a71f69c` | Levels |
| 2 | `f3c4fdb` | Disputes, and the comparison of stored data |
| 3 | `3f89889` | Checksums of values, and protection against superseded processes, twin clusters, clock jumps and lost watches |
| 4 | `9e828116` | [Collections, scripts, messages, the catalog and resharding](#level-4) |
| 5 | 0.4.0 | [Fixes that change what is stored](#level-5) |
| 6 | 0.5.0 | [Further fixes that change what is stored or sent](#level-6) |

Three things have a level:

| What | Where it is kept | How it changes |
| --- | --- | --- |
| A link | In the handshake | It is the highest level that both nodes know. A node offers none below its directory's level. |
| A group | In its data, snapshots and backups | A log entry raises it. A leader raises an older group to level 3 before it serves. |
| A data directory | In `IDENTITY` | It rises with `finalize`, or with one of the node's groups. |

Until its group is raised, a new command gets `ERR`, just as it does from the old release. `init` creates a cluster at
the newest level, so all founders must run the same release. `restore` makes data directories of the newest level, which
an older release cannot open. It keeps the backup's level in the groups, so run `finalize` after it. `add-groups` gives new groups
the cluster's level, so it is safe during an upgrade.

## Level 7

It has only fixes of bugs that change what an entry does. [The changelog](../CHANGELOG.md) marks each as needing `finalize`.

## Level 6

Once every node runs this release, a write that got `UNKNOWN` [cannot take effect late](../docs/guarantees.md#2-reads-and-writes-are-linearizable).
A follower also feeds a voter that its leader cannot reach. Nodes then also tell each other of
[suspected congestion and gray links](congestion-rules.md#requests-give-way-only-on-evidence).

These changes take effect only after `finalize`:

- Commands, transactions and scripts may [span slots](../docs/commands.md#commands-across-slots).
- A backup is [one cut](../docs/backup.md#one-cut) of the whole cluster.
- A relative TTL [counts elapsed time](../docs/guarantees.md#expiry), and costs its write no delay. TTLs that were set before stay dates.
- [The messages of scripts and transactions](../docs/commands.md#messages-of-transactions-and-scripts) keep the order of their commits, outlast their client's node, and may be under `ONCE`.
- Snapshots and backups are compressed. JSON takes about a third of its size, and random bytes cost no more than before.
- Request IDs share rows, so a write stores one row less. A search for places does less work, and finds the same.
- An overloaded disk [slows the connections that write most](../docs/design.md#overload), and not only long pipelines and large writes.
- The commands that recover a [large consumer group](../docs/commands.md#consumer-groups) give shorter pages in place of refusals, and `XCONSUMERS` lists its consumers.

## Level 5

These fixes take effect only after `finalize`:

- Lua scripts read variables and run loops as Redis does, their arithmetic keeps `-0`, and their commands may do [four times the work](../docs/commands.md#limits).
- A blocking pop under `ONCE` that finds nothing gets its null through a failover, and not `UNKNOWN`.
- After that null, a late copy of the pop from a closed connection takes nothing.
- The `$` of an `XREAD` that begins during a failover [misses no later entry](../docs/commands.md#blocking-commands).
- [Published messages](../docs/commands.md#publish-and-subscribe) are ordered by the log, and so outlast failovers and moves. Their texts still reach no disk.
- Subscribers are closed if [a script's or transaction's message](../docs/commands.md#messages-of-transactions-and-scripts) is lost.
- Other clients' watches no longer displace [the note of a lost `WATCH`](../docs/clients.md#watch).
- A further `WATCH` does not hide one that was lost in a reset or a restart.
- socket.io counts its servers at every node, [with most clients](../docs/clients.md#libraries-that-work).
- `XREADGROUP` takes the greatest ID for `>`, as Redis does.
- The expired fields of a large hash are removed in the background, from the next write to that hash.
- A hash of any size can be given its first TTL, and a listing passes over very many expired fields.
- `cjson.encode` takes a table with a key of 2^31 or more for an object, as Redis does.
- Slots can be moved or restored with a stored reply of nearly 8 MiB. Before that, the move aborts, or waits for the
  request ID to expire if it has released its slots. After `restore-groups`, a retry of that request gets `EXPIRED`.
- A move ends only once a majority of the source have confirmed all of it, and never advances the target's clock.
- `mend-slots` keeps an unfinished copy of a slot that has no other. Before that, it refuses to run.
- `ONCE` works as soon as the clocks are corrected after jumps that clients shared, also in a group that takes the IDs by
  a move or a restore.
- The replicas of a group that falls idle are compared once more.
- `XREAD` and `XREADGROUP` without `COUNT` return as much as fits. Removals by range of long members, and `HRANDFIELD`
  among expired fields, are not refused as too much work.
- Disks that stay too full for deletions [take one a second](../docs/guarantees.md#disks).
- A move sends a large value once for a run of small changes to it, and in pieces if the line is narrow. It can end
  while many such values keep changing.
- A move of slots whose keys were just deleted does not hold up their group.
- `XGROUP DELCONSUMER` works however scattered the consumer's pending entries are.
- A [comparison](../docs/runbook.md#replicas-hold-different-data) corrects the counts that an older release's `salvage` left wrong.
- A group can begin a move while the target of one that was aborted is down.

## Level 4

In a cluster of level 3, these changes take effect only after `finalize`:

- **Commands:** [sorted sets, GEO, sets, lists and streams](../docs/commands.md#supported-commands), [consumer groups](../docs/commands.md#consumer-groups),
  [blocking commands](../docs/commands.md#blocking-commands), [publish and subscribe](../docs/commands.md#publish-and-subscribe), [TTLs on hash fields](../docs/commands.md#supported-commands),
  `RENAME`, `RENAMENX`, `COPY`, `TOUCH`, `HRANDFIELD`, `OBJECT ENCODING` and `MEMORY USAGE`.
- **[Scripts](../docs/commands.md#scripts).** Their costs, their limits and the interpreter's version are part of the level.
- **The [catalog](../docs/runbook.md#the-catalog-has-no-leader),** which `finalize` creates on nodes that answer. A
  [census](../docs/guarantees.md#the-census) may then ask the catalog.
- **[Joining by a seed](../docs/operations.md#add-a-machine), `forget` and [spares](../docs/operations.md#spares-and-healing).** Each node keeps the cluster's
  ID and nodes in the file `CLUSTER`, and handshakes check the ID. A membership records whom each spare replaces.
- **[Moving slots, and adding and removing groups](../docs/operations.md#rebalancing).** A group records its slots in its data, and
  `CLUSTER` lists the changes.
- **[Follower reads](../docs/design.md#consensus),** announcements of hot groups, direct routing
  to the leader, and [fewer heartbeats](idle-nodes.md#resting) between followers.
- **A stricter `vouch`,** which requires a marker at the end of the log and so detects an erased last write. The marker
  is written at every level, and older releases ignore it.
- **A fix for salvaged hashes.** In a transaction or beside writes, `HGETALL`, `HKEYS` and `HVALS` can read a hash that
  an earlier `salvage` left with a wrong count. Until then they get `UNKNOWN`.
