# Listed faults that are no open bugs

A model read the manual, the journal and the marked tests of `9e828116`, and listed everything that might be a bug. Each entry is now fixed, or is among
[the known issues](../docs/known-issues.md), or is on this page with the reason.

## They break no promise

| Entry | What was listed | Why it is no bug |
| --- | --- | --- |
| X15 | Stock clients resend a plain write after a dropped connection, so it runs twice. | A write with no ID that is sent again is a new write, and no server can tell otherwise. At most once is promised under `ONCE`. Resent pipelines are [A8](bugs/A8-resent-pipelines.md). |
| X22 | A new command that is refused before `finalize` uses up its `ONCE` ID. | The refusal is that ID's first reply, and a repeat is promised the first reply. Nothing was applied, so the client can take a new ID. |
| Q1 | With `--lease-reads`, a leader whose clock froze serves stale reads. | That flag is off by default, and a bound on the clocks is what a lease means. [Without it](bugs/Q1-paused-leader-stale-read.md), reads assume nothing of clocks. Lives need no such bound, so [N201](bugs/N201-leases-skip-the-check-of-lives.md) is a bug. |
| X37 | By default the ports are not encrypted, one password has every right, and status needs none. Disks are not encrypted. | Nothing else was ever promised, and TLS and users can be turned on. That a weak password can be found is [K99](bugs/K99-guesses-by-hanging-up.md). |
| X48 | That `MOVED` never loops between hot groups rests on timing. | No loop has been seen since [U20](bugs/U20-moved-loops-after-a-move.md) was fixed. The missing sweep is in [X57](bugs/X57-rules-with-no-test.md). |
| X56 | Some checks had not been run on that commit. | That is the state of the evidence, and no fault of the product. [The page on promises](../docs/promises.md) says what has run on which commit. |
| A tester's find | BullMQ's workers on ioredis's cluster client can stop for good after all their nodes restart. | The fault is the library's, and Redis Cluster shows it too. [The manual](../docs/clients.md#libraries-that-work) gives the setting that avoids it. |
| A tester's lead | A node whose volume has run out of inodes refuses even deletions. | It was staged again: another program took every inode, and the nodes answered `OOM` and served reads. The manual says that a node waits if another program takes its whole reserve, and now names inodes too. Deleting keys would free none at once. |

## They no longer hold, or cannot be shown

| Entry | What was listed | Why it has no row |
| --- | --- | --- |
| X52 | The known issues lacked most open bugs, and the index put two fixed ones under the wrong heading. | Both are mended. |
| A9, A11 to A16, C11, G18, L11, L12, L14 to L16, O1, O2, O5, P12, S22, T7 to T11 | Faults that are known only by name. | They may well be in this code, but [their records were lost](lost-branch.md), so there is no symptom to list or to test. [Each keeps its file](bugs/README.md#known-only-by-name). |

## They are open under another ID

Where a fix had left one form of its bug, that form now has a file of its own.

| Listed as | Now |
| --- | --- |
| X1 | [C12](bugs/C12-leftover-seal.md) |
| C6b | [C6](bugs/C6-two-clusters-one-founding.md) |
| K25b | [N200](bugs/N200-slewed-clocks-expire-keys.md) |
| K26 | [N201](bugs/N201-leases-skip-the-check-of-lives.md) |
| O6 | [N204](bugs/N204-an-old-programs-keep-overrules.md) |
| A19 | [N207](bugs/N207-info-miscounts-after-a-failover.md) |
| P20 | [N210](bugs/N210-first-crowd-of-scripts.md) |
| K65 | [N211](bugs/N211-cold-writes-still-hold-a-group.md) |
| H1 | [N212](bugs/N212-panic-behind-a-stalled-log.md) |
| C7 | [N213](bugs/N213-rebuilt-node-is-accused-after-a-reboot.md) |
| O43 | [N214](bugs/N214-named-copy-waits-for-a-census.md) |
| M31 | [N216](bugs/N216-move-fills-smaller-followers.md) |
| O7 | [N218](bugs/N218-an-old-salvage-left-wrong-counts.md) |
| G16 | [N220](bugs/N220-recorded-hellos-through-a-relay.md) |
| K101 | [N221](bugs/N221-restored-node-accepts-a-removed-key.md) |
| C10 | [N222](bugs/N222-restored-memory-accepts-replays.md) |
| G6 and G13 | [N223](bugs/N223-strangers-cost-honest-connections.md) |
| L5 | [N230](bugs/N230-leaders-on-the-narrowest-lines.md) |
| H32 | [N231](bugs/N231-searches-start-a-storm.md) |
| P8 and A35 | [N232](bugs/N232-answers-after-three-seconds.md) |
| O41 | [N233](bugs/N233-outsiders-first-writes-in-doubt.md) |
| X9 | [N219](bugs/N219-pop-for-a-client-that-is-leaving.md) |
