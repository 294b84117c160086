# Rewriting the manual

## The problem

The manual had grown to 66,000 words, a paragraph for each feature and each bug. Its glossary took 3,400 words. The
runbook took 8,900, and mixed installation with disasters. The table of errors stood three times, and the cluster file
twice. The lab was said to run on macOS, where nobody has run it.

## The choices

| Question | Choice | Why not the other way |
| --- | --- | --- |
| One runbook, or a page for each task? | Eight pages. The runbook keeps the common incidents. | One page needed no links changed, but nobody could find a step in it. |
| Rename the code's words too? | No. The manual uses the field's terms, and keeps a coined word only if the program prints it. The tour ends with the code's own names. | Renaming flags and messages would break operators' scripts. |
| Where does a rule's full detail go? | The design page gives each idea and its reason, and links to its entry here. | The page repeated the entries, in sentences too short to follow. |
| How are links kept alive? | `test/layout` now checks every link and anchor between pages. | It had been assumed to do so already. |

## How it was checked

The shell blocks of the operator's pages were run against real nodes on loopback, with only their addresses and paths
changed: deployment, a change of key, both forms of `vouch`, a join, a replacement, moves of slots, adding and removing
groups, rebalancing, holds, a backup and a restore. That confirmed one missing step, which the page now has: a backup is
readable only by its owner, and `restore` runs as another user. `useradd`, `install`, `systemctl` and the upgrade loop's
`ssh` were not run, nor were `keep`, `salvage` and `mend-slots`. `restore-groups` was run only as far as its refusal of
a healthy group. A script checked that each flag, test, file and function that the pages name exists.

## Details that left the manual

These still hold, but no user acts on them.

- **Connections.** Past 10,000 unauthenticated TLS connections, those that have taken 1 s are closed, and past 20,000
  those that have taken 250 ms. One command or transaction at a time may exceed the memory for commands. Of the 128 MiB
  for replies, 96 MiB is for connections that hold over 64 KiB, and a single read may pass connections that hold over
  2 MiB. Once the first 8 KiB of all connections come to 64 MiB, a transaction is timed from 1 KiB. While others lack
  memory, only what a transaction adds to itself restarts its time.
- **Keys.** The key file has a `current` line, and a `next` or `previous` one during a change. `RETIRED-KEYS` in the
  data directory is what remembers a removal. `/status` shows fingerprints under `cluster_keys`.
- **Members.** `replace` waits until every node that answers has the same list of nodes. While two of five voters are
  down, it removes only those. A node that was being removed when it learned of a dispute sets its copy aside once the
  group is whole without it.
- **Restarts.** A rebooted voter with a full disk need only be up, and not caught up, for its group to recover. A census
  never leaves out a node that is refused or has a longer cluster file. A seal inside the data directory is refused.
- **Snapshots.** One that cannot fit is refused when it is offered. If it would fit in the place of the old data, the
  replica gives that up first, and keeps its log and vote.
- **Comparisons.** A node holds at most eight views of its data for digests, each for at most six hours.
- **The watcher** takes 2 MB, and is replaced if it is killed.

## A second reading, before 0.4.0

Some ninety commits after `7f1ec8e1` had changed behaviour and patched the pages. A model read every page against the
diff of the code, and a script looked up each name and each quoted message in the source.

| What was wrong | How it was found |
| --- | --- |
| The runbook's upgrade loop failed at its first command. It used a seed, which nodes of `3f89889` do not serve. | By running it against that release. The first reading had not run the loop. |
| The runbook quoted "refused the snapshot", and the log says "refused the transfer". | By the script |
| Expired fields were said to count as work for `HGETALL`, which [U9](bugs/U9-expired-fields-count-as-work.md) had ended. | From the diff |
| The table of the slow queue lacked cold writes. The changelog lacked the wait of an emptied node, the limit on the heap, and the new output of `init`. | From the diff |
| "Eight further assumptions" were nine. Disputes were described under upgrades, and mismatched nodes under disks. | By reading |

The shell blocks were cut from the pages and run on five overlay copies of one machine, each with its own host name,
and with loopback addresses in the place of 10.0.x.x. Scripts stood in for `systemctl`, `sudo`, `ssh` and `scp`. That
covered deployment, a killed node, a lost disk, both forms of `vouch`, joins, the replacement and forgetting of all five
founders, holds, moves of slots, a backup and a restore. It also covered the upgrade from `3f89889`, the rollback, a
second upgrade and `finalize`. The README's demo and example ran as written, and so did the installs from the amd64
archive and Debian package. The release build was stopped after that target. Docker, Compose, Kubernetes and `salvage`
were not run.

## Sixteen pages, for 0.5.0

The manual had grown back to 36 pages and 403 KB, because each feature had brought a page. The aim was about fifteen pages and under 200 KB, with no promise weakened
and no limit lost. `ed4e8054` has the old pages.

| Question | Choice | Why not the other way |
| --- | --- | --- |
| A page for each feature, or for each task? | For each task: deploy, configure, build an application, operate, repair, and so on. | The last rewrite split the runbook into eight so that steps could be found. A reader then had to guess which of eight held one. Headings do the same work. |
| Shorten the guarantees too? | No. They are nearly word for word as before, and gained the limits of overload and the stable interfaces. | Nearly every sentence there is a promise or a limit. They are now a sixth of the manual. |
| Give each command's syntax? | No. The page lists the commands, and what differs from Redis. | The syntax was Redis's. The list was checked against `COMMAND LIST` of both. |
| Explain each flag, metric and finding? | No. `--help`, a metric's help text and `doctor` do. The metrics and the kinds are still all named. | It was the same text twice. |
| Ship the journal, so that links work in the package? | No. `deploy/release/unlink` turns such a link into its path in the source, and `test/release` checks every link that is left. | The journal links on into the code, and is many times the manual's size. |

**Not all of the saving is a cut.** About 60 KB moved, nearly as it was:

| What | To |
| --- | --- |
| The lab's reference | [Beside the lab](../cmd/holdfast-lab/README.md) |
| Adding a command, and the stored formats | [Beside the state machine](../internal/kv/README.md) |
| The rules for a new level, and the code's own names | [Contributing](../CONTRIBUTING.md) |
| Thresholds | [congestion-rules](congestion-rules.md), [overload-rules](overload-rules.md), and the ends of [healing](healing.md), [rebalancing](rebalancing.md), [operations](operations.md) and [client-settings](client-settings.md) |
| What each level changed | [levels](levels.md) |
| Timings, and what was tried | [history](history.md#how-long-it-takes), [import-reviewed](import-reviewed.md) and [release](release.md) |

A script looked up every flag in the program's `--help`, and every function, file and kind of finding in the source. Two statements were found to be out of date: that
rights cover all keys alike, and that this release has level 5. The shell blocks were shortened but not run again, except for the README's.

The known issues went from 42 KB to 24 KB. Each row kept its ID, link and tests, and got one sentence. Its former two cells are now at the end of the bug's own file.

### More details that left the manual

These hold in 0.5.0.

- **The slot map** prefers a group's preferred leader, and then one of its replicas. A node names itself if none qualifies. A group stays hot until it has had under 10,000 requests a second for
  about a minute. Its clients are spread by IP address, over up to four other nodes if the leader is the zone's only voter, and `CLUSTER SLOTS` lists those under `shared-by`.
  `MOVED` begins only on a command that arrives alone.
- **Connections.** An idle one is closed only once the new one has logged in, which may meanwhile take one of 1,024 further places. Of the 32 MiB for commands, 12 MiB is for use beyond 64 KiB a connection.
  In a shortage of memory, a command over 1 MiB must deliver a quarter of its size a second. Consecutive refusals are each delayed twice as long, up to 128 ms. For `XREAD BLOCK` from `$`,
  every second `CLUSTERDOWN` in a row has its usual form, so that a cluster client moves on.
- **Commands.** `HSCAN` gives a small hash whole, and 1,000 fields of a large one at most. The first TTL rewrites a hash of up to about 18,000 short fields. A collection that is stored as one value is a
  `listpack`. A removal by range frees at once about 2,000 sorted members, 4,000 long elements or 100,000 short ones, or all if at most 2,000 elements and 2 MiB remain. Until the rest is freed, a removal that finds
  nothing counts as a change for `WATCH`. `XREADGROUP` delivers about 5,000 entries at most, and idle times go by the group's date. `MGET` and `EXISTS` across slots read each slot twice, and borrow only if a key changed.
- **Waiting** writes nothing to the log, but for two writes under `ONCE`. A node rereads the awaited keys once a second. An unsubscription reads every group's outbox, and a group that is down adds up to 1 s.
  `remove-group` waits for the group's outbox.
- **Introspection.** `CONFIG GET` takes about 1 KiB of patterns, and the slow log may be 1,024 long. `CLUSTER INFO` has `holdfast_cluster_id`. `used_memory` is resident memory, `total_commands_processed` counts a
  node's replies, and `instantaneous_ops_per_sec` what its replicas serve. A node samples 1,000 commands a second, which measures a key with 1% of its load to within 10%.
- **Libraries.** BullMQ gets an error with the word `ECONNREFUSED` if a job could not be completed. ioredis's cluster client under socket.io is closed after 3 s of refusals, so that it tries another node.
- **Members.** A join waits 30 s for its seed or the catalog. Two replacements may run at once. `drain --force` keeps two voters in each group, unless the file has no more nodes than `replicas`. `balance` stops if a lead
  returns three times. A new group that elects no leader in half a minute is abandoned, and a removed group's number is never reused. After an aborted move, the source cannot be removed, or move slots to the same target, until that has dropped its copy.
- **Backups.** A try at a cut is given up after 40 ms or four round trips, and each failure doubles that. A transfer is tried ten times, and a request to object storage eight. `manifest.json` is written last. A history copies a group again
  when its log outgrows both its copy and 64 MiB, and daily. `restore-groups` and `salvage` need `--other-cluster` for the backup that the cluster was restored from.
- **Disputes.** A replica holds back its answers while hashes are arriving, and keeps answering while digests are computed, unless it was rebuilt from another. A rebuilt replica counts as independent again once its digest agrees with a majority of
  independent ones, or with every voter. A member that sends no hash for six seconds raises `HoldfastReplicaUnchecked`.
- **The census** can ask the catalog because a voter is removed only once five of the catalog's seven voters, or a majority of a smaller one, hold the group's membership.
- **Reads.** A follower serves its clients' reads from 2,000 a second, where each 2 KiB of reply counts as one more, if its links are fast and lossless or the leader's is full. From 15,000 it does so on lossy links too. It passes on
  those that are cold, costly or find an expired key, and serves none in a dispute or with `--lease-reads`.
- **TLS.** The newest handshake begins first, and one turn in eight goes to the oldest. A TLS 1.2 ticket would reveal its session, so it works only at the process that gave it.

## A newcomer's review of the sixteen pages

A model that had not seen the project did three things.

**It followed the README's first screen.** The build took 13 s on a warm cache, and the demo 43 s, with the verdict "ok". The five nodes started, the trip gave 1, 1 and 0, and Ctrl-C removed the files.
Nothing failed. The quarter of an hour of tests was not run; `gotestsum` only printed its version. One thing confuses: the demo's table says that no request failed, above a line of seven "failed attempts".

**It read the tour, and then guessed which files three changes would touch.** The guesses were written down before any code was opened. **One of three was right.** None of the changes was made,
so the last column comes from the code and from similar commits.

| Change | The guess | The code |
| --- | --- | --- |
| A command, `HINCRBYMAX` | `kv/specs.go`, a file of hashes, and something for the level. **Incomplete.** | A new command is registered in its family's file, with its level, as in `cc71122b`. It also needs `kv/categories.go`, a workload's template, `sim/commands.go` and the level's `commands.txt`, and perhaps `kv/events.go`. The tour's last line links to steps that had all but the last. |
| A field in the heartbeat, by which a leader chooses its successor | `guard/election.go`, `guard/following.go` and `core/receive.go`. **Wrong in all three.** | `guard/heartbeat.go`, `guard/peer.go` and `guard/handover.go`, with `core/core.go` if the value comes from outside the guard, and the recorded formats. The tour did not mention handovers. |
| A limit on the keys of a command across slots | `kv/deal.go`, and perhaps `loan/borrower.go`. **Right,** but for the second. | `kv/deal.go`, beside `maxBorrowedKeys` |

The tour now has the handover, and says where commands are registered and where those limits are. Sixteen functions on the path of a write were looked up, and each was in the file that the tour names.

**It compared the pages with those of `ed4e8054`.** None of the six promises had become weaker. The harm was in the procedures:

| Kind | What the cut had done |
| --- | --- |
| Advice that had become unsafe | After `UNKNOWN`, the table of errors said to retry, without "after a `WATCH`, settle the ID first". "Use `replace` then" had come to cover a dispute, in which the silent node may be right. The only example of `restore-tags` had `--apply`. A page that says to repeat any interrupted command showed `add-groups 2`, and not `--total`. |
| Promises that had become stronger than the product | "Any node serves any key within 3 s" had been "answers". "Half of a command can be left only by" had gained its "only", and omitted `restore-tags`. |
| Warnings about data that were lost | `mend-slots` may delete large collections. Stop the clients before the backup that a salvage replaces the cluster with. Keep a blocking pop's ID even after a null. A second `$` misses entries. Keep applications from keys that are being imported. `restore-groups` removes groups for good. `--current-file` must list the nodes that joined by a seed. |
| Steps and limits that were lost | Repeating `--accept-loss`, vouching after a restore, the order of a change of password, the password under Kubernetes, the room that `rewind` needs, and collections that outgrow a loan |
| Cryptic sentences | About fifteen. "Follower" had come to mean the process of a continuous backup, with no definition. |

The corrections added 3 KB. They were checked against the old pages and `--help`, and not by running the procedures. The old tour, and the pages on the lab, on adding commands and on congestion, which had moved, were not compared line by line.
