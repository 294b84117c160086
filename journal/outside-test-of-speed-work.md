# The speed work, tested from outside

2027-01-10. A language model that wrote none of the product ran real processes for 100 minutes, on three cores of a busy machine. No person reviewed it.
It began on `548d6499` and followed main to `342b97a9`. Some changes were tried just before they landed.

## The method

The lab ran 3 to 10 nodes behind its proxy, and a new load checked them. Each write adds a unique token to a string or a list, and its reply says where. The final value then judges every write and read: none lost or doubled,
none applied after a refusal, and none out of order, also after `UNKNOWN`. About 70 runs made a million such requests. Other clients sent IDs again, and knew every byte of their pipelines' replies. Each run ended with `holdfast compare`, which the rig's own time limit cut short twice.

**No run lost or doubled a write, gave a wrong answer, or crashed a node.** Two controls show that the checks can fail. Without the cut, 8 of 39 backups were no single moment.
A build that did not read its pages of IDs back was caught in seconds, but only by wipes. Kills and stops missed it, probably since so small a store is rebuilt from its log. A later run of kills therefore had a bulk load.

## What broke

| Finding | Age | State |
| --- | --- | --- |
| One narrow link to a minority held a sound majority's writes for up to 2.8 s, and some got `UNKNOWN`. | In 0.4.0 | [L700](bugs/L700-one-narrow-link-slows-a-sound-majority.md), fixed. Nine further tries had a p99 of under 135 ms. |
| One start in 320 touched all the memory that was advised for huge pages. It took 2 GB and 1.9 s. | New | [Fixed](heap.md). The highest peak in 1,373 further starts was 43 MB. |
| A leader resigns from a majority whose links lose 30%, if the other links are gray. | In 0.4.0 | [L720](bugs/L720-gray-links-depose-a-lossy-majoritys-leader.md), open |
| A leader with gray links was killed outside a majority whose links took 150 ms and lost 30%. Of 153 writes, 18 got `UNKNOWN`. | Unknown | Seen once, and not in five more tries. It resembles [L7](bugs/L7-late-fall-misses-the-deadline.md). |
| `doctor` is silent about an abandoned backup's cut, and no command releases it. A resumed backup miscounted its groups. | New | The count is fixed. |

## What held

| Subject | Commits | What was tried |
| --- | --- | --- |
| Links, elections and the expiry of writes | `548d6499`, `9e9a800d` | 80 random gray graphs, 35 with no relay, and 75 single faults on links of up to 250 ms. Eight restarts of a whole cluster. Lossy lines of 4 to 12 Mbit/s. |
| Reused memory in the gateway and the core | `8e15ce98`, `ceeca932` | Values of up to 1 MiB, pipelines of 2,000, 600 clients with half a command, resets, TLS, blocking pops and messages. Two runs had the race detector. |
| Pages of request IDs | Before landing, `bbbc1854`, `9e9a800d` | 1.5 million IDs, up to 2,000 with one date, and each sent again about once. Kills, power cuts, wipes, old disks, moves, and restores into 1 and 7 groups. |
| Upgrades from 0.4.0 | Five builds, up to `342b97a9` | Roll on, back and on again under faults, finalize, back up and restore. Two had enough data to flush tables. |
| Paced storage and floods | `26769f74`, `4183748c`, `bebc811b` | Bulk loads of 300 to 400 MB on starved cores and on disks of 8 to 10 MB/s, with `--zstd` in one. Nodes stayed under 1.1 GB. |
| Trees and scripts | `bbbc1854` | 47,000 random commands matched Redis 7.0 through kills. 3,480 searches for places matched 0.4.0. Five differ from Valkey, as in 0.4.0; the three that were printed are large boxes at 85°. |
| Large replies at followers | Before landing | 98,000 reads, half of them of 8 to 38 KB, through pauses, cuts and failovers. |
| Frozen leaders (C601) | `f0107d27` | 24 freezes of 12 s, while the writes' other holders were wiped, rebooted or killed. |
| Unsubscriptions (A503) | `7b22b7a2` | None of 3,810 missed a script's message, through 33 moves. |
| Backups as one cut | Before landing, `342b97a9` | All 81 were one moment, through faults, disks that refused writes, moves and resumptions. Three more resumed after `remove-group` and `drain`. |

## Seen, and not judged

- On links of 250 ms, nodes outside a group gave four writes `UNKNOWN` in three changes of leader. Promise 5 does not cover them.
- A move under a bulk load that filled the processors ended only after the load did, as on `548d6499`.
- A node that had been catching up took 25 s to start after a power cut, on a disk of 8 MB/s. No older build was timed.
- Under the flood control, a bulk load of 20 KB values on slow disks stored a tenth less and had four times the refusals. Other writes' p99 halved. That is one run each.
- A lone node that is stopped just after its start takes 3 s to exit.

## Not tested

Speed, more than ten nodes, runs of over seven minutes and so slow leaks, a container's memory limit, TTLs, `WATCH`, client libraries, `restore-groups`, damaged files, a cut on a nearly full disk, and backups with wrong counts.
