# The finds of 0.5.0

Testers, all of them models, tried the release `b000eee8` on real processes, and their ten reports have 73 finds. Another model read the journal, and listed 19 faults that it admitted and the known issues lacked.
This page gives the bug's file for each. Some finds have one cause, and so one file. The states are those of the day that this page was written; [the index](bugs/README.md) has today's.
It leaves out the reports' trifles and leads, and what later testers found.

## Commands across slots (slots)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | A `GET` is stale after `EXEC` has answered | [A1000](bugs/A1000-a-read-is-stale-after-exec.md) | fixed |
| 2 | A watched transaction runs twice under one ID, or runs after it aborted | [A1001](bugs/A1001-a-watched-transaction-runs-twice.md) | fixed |
| 3 | One `DEL` across slots leaves its keys lent for good | [H1100](bugs/H1100-a-return-that-never-fits.md) | fixed |
| 4 | Full disks keep keys lent, and the loans block `FLUSHALL` | [H1101](bugs/H1101-limits-refuse-the-end-of-a-loan.md) | fixed |
| 5 | `SCAN` leaves out a key whose TTL is renewed across slots | [H1108](bugs/H1108-scan-misses-a-renewed-key.md) | fixed |
| 6 | `SCAN` misses a confirmed key while a slot moves, or never ends beside commands across slots | [H1109](bugs/H1109-scan-forgets-what-it-waits-for.md) | fixed |
| 7 | `SCAN` misses a confirmed key while a slot moves, or never ends beside commands across slots | [H1109](bugs/H1109-scan-forgets-what-it-waits-for.md) | fixed |
| 8 | A group that is down holds up a key of a healthy group | [H1400](bugs/H1400-a-dead-lender-holds-a-healthy-key.md) | partly fixed |
| 9 | A home that is down uses up a healthy group's loans | [H1401](bugs/H1401-a-dead-home-uses-up-a-lenders-loans.md) | open |
| 10 | A TTL that is given across slots begins only when the key comes back | [H1105](bugs/H1105-a-lent-keys-ttl-stands-still.md) | partly fixed |
| 11 | Small collections get `CROSSSLOT` outside the home | [H1402](bugs/H1402-small-collections-get-crossslot.md) | open |
| 12 | A watched `EXEC` passes a refused write outside its home | [A1002](bugs/A1002-a-watched-exec-passes-a-refusal-in-another-slot.md) | fixed |
| 13 | `WATCH` misses a lent key that came and went | [H1107](bugs/H1107-watch-misses-a-lent-key-that-came-and-went.md) | fixed |
| 14 | Full disks refuse reads across slots | [H1403](bugs/H1403-full-disks-refuse-reads-across-slots.md) | open |
| 15 | A queued script cannot use the slot of its own first key | [H1404](bugs/H1404-a-queued-script-cannot-use-its-own-slot.md) | open |

## The core (core)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | A pipeline with an expired request ID makes sound replicas differ | [K1050](bugs/K1050-an-undone-pipeline-splits-replicas.md) | fixed |
| 2 | A field's TTL loses all of its group's idle time in a rolling restart | [K1052](bugs/K1052-a-fields-ttl-loses-idle-time.md) | fixed |

## A record of requests, checked against the promises (record)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | A TTL that is given across slots begins only when the key comes back | [H1105](bugs/H1105-a-lent-keys-ttl-stands-still.md) | partly fixed |

## Stress (stress)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | One `DEL` across slots leaves its keys lent for good | [H1100](bugs/H1100-a-return-that-never-fits.md) | fixed |
| 2 | Commands across many slots collapse under overload, and stay so | [H1405](bugs/H1405-commands-across-slots-collapse.md) | open |
| 3 | A few hundred `UNSUBSCRIBE`s lose messages, and close other subscribers | [A1250](bugs/A1250-unsubscriptions-fill-the-inbox.md) | fixed |
| 4 | A move makes its target's own expiries seconds late | [K1055](bugs/K1055-a-move-makes-expiries-late.md) | fixed |
| 5 | Commands across slots escape fair shares | [H1406](bugs/H1406-commands-across-slots-escape-fair-shares.md) | open |

## Clients and connectors (clients)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | A second user, even an idle one, slows a pipeline and gets it refused | [A1010](bugs/A1010-an-idle-second-user-slows-a-pipeline.md) | partly fixed |
| 2 | Under a `rate`, BullMQ fails finished jobs, socket.io exits, and writes pass refused ones | [A1006](bugs/A1006-a-rate-refuses-before-it-knows-the-command.md) | fixed |
| 3 | `XREAD` from `$` misses an entry after a wait in its node | [A1007](bugs/A1007-dollar-counts-from-the-look.md) | fixed |
| 4 | A subcommand that is spelt with `İ` passes an `acl` | [A1004](bugs/A1004-a-dotted-i-passes-an-acl.md) | fixed |
| 5 | A key's expiry is told many seconds late while the key is often lent | [H1106](bugs/H1106-a-lent-keys-expiry-is-told-late.md) | fixed |
| 6 | Under a `rate`, BullMQ fails finished jobs, socket.io exits, and writes pass refused ones | [A1006](bugs/A1006-a-rate-refuses-before-it-knows-the-command.md) | fixed |
| 7 | The Go client cannot settle some writes | [A1011](bugs/A1011-the-go-client-cannot-settle.md) | fixed |
| 8 | Notifications are doubled, or name what did not happen | [S1251](bugs/S1251-notifications-are-doubled-or-false.md) | fixed |
| 9 | Under a `rate`, BullMQ fails finished jobs, socket.io exits, and writes pass refused ones | [A1006](bugs/A1006-a-rate-refuses-before-it-knows-the-command.md) | fixed |
| 10 | `DUMP` refuses a hash with no TTL, and `RESTORE` takes bad payloads | [A1407](bugs/A1407-dump-and-restore-differ-from-valkey.md) | open |

## Other systems' incidents (incidents)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | An ordinary `acl` turns off the guards for libraries | [A1003](bugs/A1003-an-acl-turns-off-the-guards-for-libraries.md) | fixed |
| 2 | Five seconds without its volume end a history, and nothing says so | [O1213](bugs/O1213-a-remount-ends-a-history.md) | fixed |
| 3 | A change of the TLS authority stops a history for good | [O1214](bugs/O1214-a-new-authority-strands-the-follower.md) | fixed |
| 4 | A follower never reads renewed credentials for its bucket | [O1215](bugs/O1215-renewed-credentials-are-not-read.md) | fixed |
| 5 | Notifications let a user without `scan` list keys | [A1005](bugs/A1005-notifications-list-keys.md) | fixed |
| 6 | A certificate that no client can accept replaces a good one | [O1409](bugs/O1409-a-wrong-certificate-replaces-a-good-one.md) | open |
| 7 | An ordinary `acl` turns off the guards for libraries | [A1003](bugs/A1003-an-acl-turns-off-the-guards-for-libraries.md) | fixed |
| 8 | `restore-tags` says "done" of keys that its user cannot see | [O1202](bugs/O1202-restore-tags-misses-hidden-keys.md) | fixed |
| 9 | No large group can be saved in a store that is slow to join the parts | [O1210](bugs/O1210-a-store-is-slow-to-join.md) | fixed |
| 10 | `RESTORE` refuses what `DUMP` gave | [A1408](bugs/A1408-restore-refuses-what-dump-gave.md) | open |
| 11 | A hidden file in `log/` stops `verify`, `rewind` and the follower | [O1216](bugs/O1216-a-hidden-file-stops-a-history.md) | fixed |
| 12 | Secrets in an `s3://` URL are printed, and stored in the names of objects | [O1207](bugs/O1207-secrets-in-a-url.md) | fixed |

## The operator's tools (tools)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | A rewind lacks writes, and holds half of an `MSET`, after a group came and went | [H1150](bugs/H1150-a-rewind-takes-an-absent-group-for-empty.md) | fixed |
| 2 | After some restores no relative TTL ever ends | [K1051](bugs/K1051-ttls-stand-still-after-a-restore.md) | fixed |
| 3 | A late request of a killed backup spoils the finished one | [O1211](bugs/O1211-a-late-put-spoils-a-backup.md) | fixed |
| 4 | `rewind` slows down with the square of the log if scripts list a hash | [O1219](bugs/O1219-a-rewind-is-quadratic.md) | fixed |
| 5 | A backup never ends on a slow line to the store, and blames a node | [O1209](bugs/O1209-a-slow-line-to-the-store.md) | fixed |
| 6 | An added group takes a whole outage out of the history, with no warning | [H1156](bugs/H1156-an-added-group-takes-an-outage-out-of-a-history.md) | partly fixed |
| 7 | `rewind` and `restore-tags` never end once their scratch directory is full | [O1218](bugs/O1218-a-full-scratch-hangs.md) | fixed |
| 8 | While some groups are at level 5 and some at 6, scripts that publish are refused | [O1410](bugs/O1410-a-half-finalized-cluster-refuses-scripts.md) | open |
| 9 | No large group can be saved in a store that wants equal parts | [O1208](bugs/O1208-parts-of-unequal-sizes.md) | fixed |

## The tools of a bad day (disaster)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | After one group's accepted loss, a rewind drops what a healthy group wrote in the outage | [H1151](bugs/H1151-a-rewind-goes-back-to-anothers-loss.md) | partly fixed |
| 2 | A rewind into the end of a long hole gives the state from after a loss | [H1152](bugs/H1152-a-rewind-steps-out-of-a-long-hole.md) | fixed |
| 3 | After some restores no relative TTL ever ends | [K1051](bugs/K1051-ttls-stand-still-after-a-restore.md) | fixed |
| 3 | A restore counts too little time since a backup that was taken while a clock was ahead | [K1056](bugs/K1056-a-restore-counts-too-little-time.md) | open |
| 4 | After an accepted loss, a watched `EXEC` overwrites a later write | [K1053](bugs/K1053-watch-misses-a-write-after-a-loss.md) | fixed |
| 5 | A rewind gives a moment 30 s too late, after every clock had stepped back | [H1153](bugs/H1153-a-rewind-takes-a-time-from-slow-clocks.md) | fixed |
| 6 | A rewind lacks writes after a believed jump of the clocks | [H1154](bugs/H1154-a-rewind-believes-dates-that-were-ahead.md) | partly fixed |
| 7 | `vouch --accept-loss` never ends the wait, if the surviving disk missed a replacement | [C1411](bugs/C1411-an-accepted-loss-never-ends-after-a-replacement.md) | open |
| 8 | `restore-groups` gives a group up while a running node has its writes | [O1205](bugs/O1205-restore-groups-overlooks-a-kept-replica.md) | fixed |
| 9 | `verify` and the history's age claim times that `rewind` refuses | [H1155](bugs/H1155-verify-and-the-age-differ-from-rewind.md) | fixed |

## The arm64 build (arm64)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | On arm64, one large value makes every snapshot of its group unreadable | [O1200](bugs/O1200-arm64-spoils-a-large-chunk.md) | fixed |
| 2 | `rewind` says "done" for a backup that nothing can read | [O1201](bugs/O1201-rewind-does-not-read-back.md) | fixed |

## A newcomer who follows the manual (manual)

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| 1 | ioredis never leaves a dead machine that its map names alone | [A1355](bugs/A1355-ioredis-never-leaves-a-dead-machine.md) | fixed |
| 2 | redis-py forgets its other node, and then fails for good | [A1356](bugs/A1356-redis-py-forgets-its-other-node.md) | fixed |
| 3 | A subscriber goes deaf when its node's machine dies | [A1357](bugs/A1357-subscribers-miss-a-dead-machine.md) | fixed |
| 4 | With the Debian package, the manual's upgrade loop restarts one node for ever | [O1412](bugs/O1412-the-upgrade-loop-never-ends-with-the-package.md) | fixed |
| 5 | A rolling restart ends the page for a dead follower, and `doctor` never knows of one | [O1217](bugs/O1217-restarts-end-the-page-for-a-dead-follower.md) | fixed |
| 6 | When every node is down, nobody is paged | [O1413](bugs/O1413-a-total-outage-pages-nobody.md) | fixed |
| 7 | `restore-tags` leaves out expired keys, and says that all is as in the backup | [O1203](bugs/O1203-restore-tags-hides-expired-keys.md) | fixed |
| 8 | An intermediate certificate expires with no warning | [O1414](bugs/O1414-an-intermediate-expires-with-no-warning.md) | open |

## The audit of the journal

| Find | What happens | Bug | State |
| --- | --- | --- | --- |
| J1 | Under a `rate`, BullMQ fails finished jobs, socket.io exits, and writes pass refused ones | [A1006](bugs/A1006-a-rate-refuses-before-it-knows-the-command.md) | fixed |
| J2 | A change of leader while the follower is away makes a hole in the history | [H1157](bugs/H1157-a-new-leader-drops-the-followers-log.md) | partly fixed |
| J3 | While one group has no leader, no later time can be rewound to | [H1158](bugs/H1158-one-leaderless-group-stops-a-history.md) | open |
| J4 | `verify` and the history's age claim times that `rewind` refuses | [H1155](bugs/H1155-verify-and-the-age-differ-from-rewind.md) | fixed |
| J4 | `rewind --to latest` is refused if the history ends in a hole | [H920](bugs/H920-latest-is-refused-in-a-hole.md) | never released |
| J5 | A rewind lacks writes after a believed jump of the clocks | [H1154](bugs/H1154-a-rewind-believes-dates-that-were-ahead.md) | partly fixed |
| J5 | A rewind gives a moment 30 s too late, after every clock had stepped back | [H1153](bugs/H1153-a-rewind-takes-a-time-from-slow-clocks.md) | fixed |
| J6 | A restore counts too little time since a backup that was taken while a clock was ahead | [K1056](bugs/K1056-a-restore-counts-too-little-time.md) | open |
| J6 | After fast clocks are corrected across a restart, a group's time stands still | [A266](bugs/A266-a-groups-time-stands-still.md) | partly fixed |
| J7 | An interrupted backup holds space for 12 hours, and nothing shows it | [O1415](bugs/O1415-an-abandoned-cut-holds-space-unseen.md) | open |
| J8 | One bulk load had a missing or misplaced push | [F1416](bugs/F1416-a-bulk-load-had-a-misplaced-push.md) | not reproduced |
| J9 | A new group sometimes stalls as its disks fill, and gives no `OOM` | [S1417](bugs/S1417-a-new-group-stalls-as-its-disks-fill.md) | open |
| J10 | Two runs of commands across slots never ended | [H1418](bugs/H1418-two-runs-across-slots-never-ended.md) | not reproduced |
| J11 | Clients behind bad links hold keys that a sound majority needs | [H1419](bugs/H1419-a-gray-clients-loans-delay-a-sound-majority.md) | open |
| J12 | One key that is lent to a dead group stops `SCAN`, `KEYS` and `DBSIZE` | [H1420](bugs/H1420-one-lent-key-stops-a-groups-listings.md) | open |
| J13 | A group of two voters waited for `vouch` after a freeze and a power cut | [C1421](bugs/C1421-a-group-of-two-waits-after-a-freeze.md) | open |
| J14 | A follower whose disk is slower than its leader's stops under a flood | [S1422](bugs/S1422-a-slower-follower-stops-under-a-flood.md) | open |
| J15 | Stuck backlogs fill an outbox, and other channels' subscribers are closed | [A1423](bugs/A1423-stuck-backlogs-fill-an-outbox.md) | open |
| J16 | A relative TTL outlives an outage of its group by that outage's length | [K1424](bugs/K1424-a-ttl-stands-still-in-an-outage.md) | open |
| J17 | `restore-tags` says that keys have changed again, though nothing wrote to them | [O1204](bugs/O1204-restore-tags-blames-clients.md) | fixed |
| J18 | A capped user's new connection was closed after 2 s | [A1425](bugs/A1425-a-capped-users-login-is-closed.md) | open |
| J18 | A move ends only after a bulk load that fills the processors | [M1426](bugs/M1426-a-move-waits-out-a-bulk-load.md) | open |
| J19 | The documents called two fixed bugs open, and left out a difference from Valkey | [O1427](bugs/O1427-stale-sentences.md) | fixed |

The hole behind H920 was never traced. J6's aborted move is taken for A266 by reading, and was not staged again. O1204 also says why `import --verify-only` differs after a move, which is the rest of J17.
