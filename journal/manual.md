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
