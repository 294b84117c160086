# Commands across slots, histories and shared clusters, tested from outside

2027-01-10. A language model that wrote none of the product ran real processes for 100 minutes, on three cores of a busy machine. No person reviewed it.
It began on `f3960ea8`, and followed main to `1869e55c`. Commands across slots and their last fix were first tried before they landed. Commands across slots had about 30 minutes of runs, histories 20, and shared clusters 10, side by side.

## The method

The `spans` schedules of [the promise check](../test/promises/spans_test.go) are new. Three keys of different groups are judged as one object, and a bank's total must hold in every `MGET` and every restored backup.
The ledgers of that check also judged each rewind: a restored one must be a prefix of the final one, hold every write that was acknowledged before the time, and hold none from after the uncertainty.
About 50 such runs had a million answers. Short scripts, which were not kept, compared commands with Valkey 9.1 and staged single faults.

Two controls show that the new checks can fail. A client that split its commands broke 23 of 23 trios, 400 of 400 totals and 4 of 4 restored backups. With all the keys in one slot, a client that did not split them broke none.

## What broke

| Finding | State |
| --- | --- |
| `restore-tags` dropped the lent half of an acknowledged command, even when both tags were named. All of four backups were torn. | [H850](bugs/H850-restore-tags-drops-the-lent-half.md), fixed. None of 16 was then torn, 12 of them among moves. |
| A subscriber heard that a lent key had expired, and a transaction then kept it alive. | [N810](bugs/N810-a-lent-key-is-told-to-have-expired.md), fixed and tried again. |
| While a slot moved and commands contended for a lent key in it, its other keys waited up to 2.5 s. | [M811](bugs/M811-a-probe-waits-for-the-return-that-it-holds.md), fixed. The longest such wait was then 0.2 s, as with no loans. |
| A follower that was paused for longer than the retention went on beside its successor. No damage was seen. | [H851](bugs/H851-two-followers-after-a-long-pause.md), fixed and tried again. |
| `RENAME` and `LMOVE` told their events in another order than Redis. | Fixed and tried again. |
| On a busy host `doctor` named one lossy link in place of a zone. | [O870](bugs/O870-a-stutter-hides-lossy-links.md), fixed, and not tried again. |
| The check itself failed one upgrade, for a reply that 0.4.0 is meant to give. | [T870](bugs/T870-the-last-release-answers-a-failed-watch-with-nil.md), fixed. |

The first three are each where two features meet. The first two were guessed from the design and then staged, since no random schedule had both features. The third broke no check, and showed only in the longest answer of a run with no faults.

## What held

| Subject | What was tried |
| --- | --- |
| Commands, transactions and scripts across slots | Kills, pauses, cuts, wipes, old disks, reboots of every node, late packets, moves, added and removed groups, leases, and the upgrade from 0.4.0. Over 50 backups were restored into another number of groups. No loan was left. |
| Their replies | 13,500 random commands in pipelines, and 1,000 transactions and scripts on every type, matched Valkey. Each limit was tried. |
| A home with no majority | Only the lent keys and scans were refused, also after the lender restarted. Outages of 16 s, with an `id_retention` of 10 s, tore and lost nothing. `restore-groups` left no key lent. |
| A hot key | 100 contenders all finished, within 0.9 s. Of 300, which is more than the key can serve in 2 s, 15 got only `TRYAGAIN` for 6 s. |
| `rewind` | About 170 rewinds, through those faults, replaced members, pruning, and kills and pauses of the follower. The uncertainty was mostly under 40 ms. |
| Damaged histories | 75 files were flipped, cut, emptied, removed or swapped. Each rewind was refused or right. `verify` passed only the loss of a first or last segment. Bad times, wrong directories and other clusters were refused clearly. |
| Object storage | SeaweedFS on loopback: 120 MB, odd prefixes, a wrong secret, 57 broken connections, four kills of the follower, and a store that was paused for 13 s. |
| `restore-tags` | Every type, TTLs, binary names, tags that look like patterns, another tag in the same slot, a moved slot, and kills of the command and of a node. |
| Rights | 37,000 verdicts of 120 random users matched Valkey's: plain, under `ONCE`, in transactions and in scripts. A change reached subscribers, blocked clients and open transactions. CRLF and a byte-order mark were read, and other odd files refused with a reason. |
| Notifications | Through kills, pauses and moves, none of 45,791 expiries was missed, doubled or early, and a limited user heard only of its own keys. 1,809 cases of commands were compared with Valkey. |
| Fair shares | Beside floods of pipelines, connections and scripts, a light user's median was 5 to 15 ms and its p99 23 to 33 ms. That is one run each, on shared cores. |
| New commands | 5,400 random commands on hashes and strings, 6,000 polygons, 1,048 values dumped both ways, and 13,772 damaged payloads with right checksums. |
| The changes of timing | The schedules `random`, `majority`, `narrow`, `disks`, `features` and `spans` on `e8bb8b96`. `upgrade`, `frozen`, and zones that were paused for 10 s, on an earlier build. Seven schedules with nodes outside their groups, on `ce5b5484`, which commits their writes early, and twelve rewinds there. Two upgrades, moves, the contract and `spans-backups` on `1869e55c`. |
| K620's fix | On a build that keeps no log, a lock of 30 s ended after 30.07 s. With the fix removed it ended after 2.3 s. |
| F710's fix | In 14 double freezes of a leader, none of 484 writes in doubt took effect late. There was no control, so this may not have staged the bug. Three reads found a key up to 1.4 s late, as the manual allows after a freeze. |

## Seen, and not judged

- With all the wall clocks wrong, one rewind of twelve lacked four writes that were acknowledged just before its time. The manual promises the time only while most clocks are right.
- Clients of a gray minority, by contending for keys, got two writes at a sound majority refused. Promise 5 now excepts lent keys.
- After a round of over a second, the third command of a publishing pipeline is read late, and can be answered 5 s after it was sent. That is [A600](bugs/A600-publishing-pipelines-take-turns.md), and `f3960ea8` does it too. **It once failed `answer-in-3s` in a schedule with features,** and can again.
- `spans-outsiders` was `STARVED` in two of five runs, with 18 nodes on three cores that the gate was also using. It is therefore not the schedule that the gate runs.
- On one build of commands across slots, before it landed, two runs never finished printing their findings. Some request had probably been refused at once for 30 s. The records were lost, the cause is unknown, and no later build did it.
- Of 3,000 polygons, 33 differed from Valkey. The four that were printed cross the date line, where Holdfast finds more places. None of 3,000 differed away from it.
- `XREADGROUP` told of no new consumer. `EXPIRE` into the past tells `del`, where Valkey 9.1 tells `expired`.
- A `restore-tags` that is killed can leave a key that begins with `holdfast-import:`, as the manual now says.

## Not tested

Speed, more than ten nodes, runs of over two minutes, large histories and their holes, `keep` and `vouch --accept-loss` beside loans or a follower, full disks, the race detector, client libraries, TLS, any S3 server but SeaweedFS,
fair shares beside a flood through gray links or of commands across slots, `XACKDEL` against Redis, and what landed after `1869e55c`, which is the wider consent of S890.
