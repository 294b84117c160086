# Splitting the large objects, and proving that nothing changed

## The problem

A design review of 0.4.0 by a model found the layers sound and the packages too open inside. 98 of `core`'s 109 files formed one cycle, `core.group` had 157 methods and `storage.Store` 137.
The simulator's test of replay compared text traces, which leave out packets. In the review's trial, dropping a flag from the heartbeat changed no trace of 15.

## The run hash

Every cluster now hashes each packet, saved entry and reply with its time (`sim/runhash.go`). `test/samehashes` runs the tests of `sim` and `core` in the working tree and in a commit, and compares the lists.

| Option | Verdict |
| --- | --- |
| One global hash, reset between cases, as in the review's prototype | It forbids running cases side by side, and covers only the one test that prints it. |
| Recorded hashes in the repository | Every change of timing would rewrite them, and so they would prove nothing. |
| A hash in each cluster, always on, and listed in sorted order | Chosen. Any test that makes a cluster counts, with no change to it. |

A line names only its seed. The name of a test would not survive a rename, which is just when the list is needed.

| Change | Runs compared | Hashes that differ |
| --- | --- | --- |
| The first renames | 158 | 0 |
| `divergence`, and the deletion of what links of level 4 needed | 313, and 567 on an earlier base | 0 |
| The second renames | 389 | 0 |
| `apply` | 253 | 0 |
| `admission` | 157 | 0 |
| `reads`, and the move to `leaderState` | 736 | 0 |

Those are the tests that touch each change, and not all of them. The simulator runs neither `storage` nor `node`, so their own tests and `test/formats` had to serve there.

## The pieces

| Package | From | Its border |
| --- | --- | --- |
| `storage/wal` | `Store` | A disk of two methods beyond the file system's, and a seal of one. Its records are now private. |
| `storage/datadir` | `Store` | A disk, and a function that guards a write. It takes a replay of the log, and returns a verdict. |
| `divergence` | `core.group` | A host of eleven methods. It holds the replica, and not the core. |
| `apply` | `core` | It takes `Work` and returns a `Result`. The outcomes of an attempt went to `entry`. |
| `admission` | `core` | At the origin it takes a request's size and age, and says admit, defer or shed. At the leader it sees the load through six methods. |
| `reads` | `core.group` | It holds the replica. The leader's part has a host of one method, and the follower's one of eight. |

The review would have put the tracker in `dispute`. But `storage` imports that for its records, and the tracker needs the whole replica, so the rules and their use are two packages.

`core.group` went from 115 methods to 67. The two packages took 21. The other 27 went to `leaderState`, since only a leader calls them. That sorts them, but closes no border: `leaderState` still reaches its group.

A small program did the earlier moving. It type-checks a package, lists what some files use of the rest, and once that list is empty exports and qualifies what the rest uses of them. So the work by hand was only to cut those uses.

## The session

`Session` had 140 methods and 1,320 bytes. It has 108 and 568, and all 100 runs of the simulator's tests of messages, watches and blocking kept their hashes.

| Package | Takes | Its border |
| --- | --- | --- |
| `gateway/pubsub` | Topics, listeners, unsubscriptions, attendance and the node's audience | A host of ten methods, and four for memory. A session makes its subscriber at the first command that needs one. |
| `gateway/compat` | The wording of refusals, notes of watches, orphans, BullMQ's jobs, and the shapes of socket.io and of ioredis's shard connections | Values in, decisions out. Only the watches have a host, of five methods. |

The review also listed `followers` and `patience`. Both stay, since they are rules about the pipeline's queues and tasks, and the first is for clients that name no library. Publishing stays too, since it is a write.

## What went wrong

- **The log was first made after the directory had been locked,** since its size depends on the disk's. But a read that fails while locking samples the log's files, to tell a bad sector from a bad disk. `TestPassingErrorsInSeveralFilesCostNothing` crashed on that.
- **Opening level 6 compiled every script twice** in a group that awaits `finalize`, since the cache went by the newest level. Levels that run scripts alike now share it.
- **"Life" had three meanings:** a TTL, an incarnation of a node, and the plain word. The rename went file by file, and its prose was read afterwards.
- **A split waits for whoever edits the same files.** Each was written as a script, tried on a copy, and run again on the newest commit.

## What is left

- `core` still holds topology and the origin. The review gave the origin three methods of a group. By now it also uses the group's guard, clock, level, follower and polls, and the directory's health, slots and outages. A host for all that would be no narrower than the package, so it was not tried. The files of topology use about 110 names from the rest, and the rest as many of theirs.
- `Store` embeds its `datadir.Directory`, so its callers can reach all of that.
- The words board, post, look, draft, holder, birth, gate and sick are as they were, and so are the names in the Spin models and in `link`.
- Groups below level 5 still serve, so their live behaviour stays. The review would raise them at once, but a cluster of 0.4.0 that was never finalized must be able to go back.
