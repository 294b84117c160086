# What applying a request costs

## The problem

Five replicas apply each write, so commands, rows and Pebble were about 31 of a write's 72 µs. Trees allocated about 10 KB for each command. The aim was 0.65 of 0.4.0's processor time for GEO, `SET` with `PX` and `HSET`.

`BenchmarkApply` in `storage` gives steps of two requests to 40 groups in turn, on real storage, as a node of a fleet meets them. So the processor's caches are cold, as they are there. It leaves out the writing of batches.
All runs were on three shared cores of an AMD EPYC.

## One replica's part

These are µs a request, and then bytes allocated. The three builds ran at the same moment, three times. GEO and the claim ran once, in turn.

| Request | Before | With [pages of IDs](id-pages.md) | And all below |
| --- | --- | --- | --- |
| The lab's writes | 4.6, 4.7, 6.1; 865 | 3.9, 4.6, 5.4; 573 | 3.0, 3.3, 3.4; 350 |
| `GET` | 1.7, 2.7, 3.4; 519 | 1.8, 2.0, 3.2; 519 | 1.5, 1.8, 3.0; 519 |
| `HSET` | 4.1, 6.4, 6.4; 671 | 4.0, 4.3, 4.3; 372 | 3.3, 3.4, 4.5; 360 |
| `SET` with `PX` | 9.5, 10.2, 10.8; 1,712 | 8.6, 8.7, 10.0; 1,451 | 8.0, 8.5, 8.6; 1,088 |
| `GEOADD` | | 15.8; 9,644 | 12.0; 492 |
| `GEOSEARCH` | | 33.3; 17,379 | 19.6; 903 |

| Change | What it gained by itself |
| --- | --- |
| A row keeps up to 1 KiB of room when its value shrinks | The lab's values have 64 to 1,024 bytes, so most writes had moved their rows. It accounts for the fall in the first row's garbage, and probably for most of its time. A deleted key still gives its room back. |
| Trees, their pages and the bytes under them last for one command, and are then used again | `GEOADD` as above. `GEOSEARCH` lost nine tenths of its garbage, and **no time that one run could show**. |
| A search for places begins with the four cells around its area, from level 6 | 32.9 to 19.6 µs. It had divided the whole map a dozen times first. This changes its price, and no result. |
| A sweep is prefetched only once a second while no read is slow | A prefetch does three sweeps' work, and was 30 of the 284 µs of `SET` with `PX` over five nodes. Beside the build before: 1.00, 0.86 and 0.81. |
| Small changes are hashed in one call; a draft builds its index later; lists of dirty rows double | Not measured apart. |

Entries of a tree now die with their command. The whole of `kv`'s tests also passed with that memory overwritten at each release.

## Against the aims

This is processor time for each request over five nodes, as a share of 0.4.0's. The two builds ran at the same moment on the same three cores, of a machine that was overloaded, and the host stole no time.
The build is `9e9a800d`, so it also has the changes to the gateway, the core and storage. The generator counted errors, and checked no value.

| Load | Aim | Three runs | 0.4.0's µs |
| --- | --- | --- | --- |
| `GEOADD` and `GEOSEARCH` | 0.65 | 0.61, 0.60, 0.57 | 228, 203, 233 |
| `HSET` | 0.65 | **0.75, 0.78, 0.87** | 136, 217, 173 |
| `SET` with `PX` | 0.65 | **0.94, 0.89, 0.88** | 240, 210, 242 |
| [A claim](script-effects.md) | 0.4 | **0.70, 0.65, 0.66**, with five `TRYAGAIN`s in the last | 802, 1,054, 934 |

Only the first is met. A key that expires costs an entry in the index of deadlines, its deletion, the record's, and a note for `WATCH`, each in rows and then in Pebble. That is where to look next.

## The floor

A write must miss the processor's cache for its entry, its row's slot in the index, its row and its page of IDs. At about 0.2 µs each here, with two checksums, a hash and three copies of 540 bytes, that is about 1.3 µs. A read needs about 0.6.
The rest is spread thinly: no function has over 8%, and the three largest are those misses and the clearing of new memory. The misses could overlap only across groups, and a study that overlapped them within one gained nothing.

**The TTL clock is not where `SET` lost 6 µs.** Its functions do not show in these profiles. The ranges of [that measurement](ttl-clock.md#what-it-gained-and-cost) overlapped.

## Not done

- **Replies that nobody reads.** `OK`, 0 and 1 are shared already, and a follower needs the reply to a client's ID for a retry that waits there.
- **A draft's index without strings.** It needs a hash that a client cannot aim at, and the state machine may draw no random number.
- **Fewer misses in the rows' index.** Its shards' headers and the chunks' pointers are about 5% of applying, or 0.3% of a request.
