# The other interfaces, and replicated Valkey

## The problem

Pipelines, TLS, transactions and large values had been timed only by generators that checked no answer, and streams and messages hardly at all. The only peer was etcd, which is not the cheapest.

`bench/interfaces` now starts each server, and gives every client keys of its own, so that it knows each answer. Any other reply ends the run, a refusal included.
The referee has a driver for Valkey too, with five synced copies and `WAITAOF`. It ran once, at 36,000 mixed requests a second for 28 µs each, and found no wrong answer.

## The figures

Five servers and their load shared three cores of an AMD EPYC whose other cores were full. The programs took turns, three times, for 2.5 s after 3 s of warming. **So the figures are rough.**
*Now* has all of that day's changes. A cell is CPU µs for each operation: the median, and the range. The floors are estimates.

| Load | 0.4.0 | Now | Valkey 9.1 | Floor | Thousands a second, in the same order |
| --- | --- | --- | --- | --- | --- |
| Plain, 79% reads | 53 (46-58) | 46 (41-54) | 28 (23-32) | 9 | 36, 43, 23 |
| TLS | 52 (50-61) | 50 (43-56) | 37 (34-37) | 15 | 38, 39, 18 |
| Pipelines of 16, over many slots | 30 (26-34) | **33 (32-41)** | 9 (9-11) | 3 | 83, 71, 91 |
| 4 KB values | 137 (119-150) | 113 (102-142) | 33 (29-43) | 30 | 17, 20, 38 |
| 100 KB values | 2,118 (1,984-2,137) | **3,138 (3,124-3,203)** | 267 (230-271) | 420 | 1.2, 0.8, 2.8 |
| The same, twice, after 10 s of warming | 1,718 and 2,580 | 1,288 and 1,488 | | | 1.3 and 0.9; 1.8 and 1.7 |
| `MULTI` of three commands | 121 (113-141) | **141 (130-141)** | 60 (58-62) | 25 | 20, 17, 12 |
| `XADD`, and a blocked `XREAD` | 293 (268-330) | 281 (168-302) | 101 (86-108) | 22 | 8.2, 8.5, 9.7 |
| `PUBLISH`, and its subscriber | 152 (147-157) | 141 (127-241) | 26 (24-31) | 20 | 14, 15, 40 |

**A new node is slower than one of 0.4.0 for its first seconds.** Its heap now grows further before the first collections, and this virtual machine is slow to give a page for the first time.
With 100 KB values, page faults took 39% of the time after 3 s of warming, and 1.5% after 10. In earlier profiles of pipelines they took 26% and 5%. So the default warming is now 10 s.
We suppose that this also explains `MULTI`, and [longer runs](work-in-the-gap.md#the-other-interfaces) later found none of the three slower than 0.4.0.

## The worst gaps

Against the floor, streams and pipelines are worst, at over ten times. Against Valkey, 100 KB values and messages are.

| Load | Where the time goes | What was done |
| --- | --- | --- |
| Streams | Five replicas open and save a tree for each `XADD`. A reader that blocks makes up to three reads. | The trees' memory was separate work. A feed could outlive its first empty look, and spare one read. We put that at 5%, and did not build it. |
| Pipelines | Each command of another slot is a request of its own. No part has a seventh of the time. | Nothing. One request would have to cover a group's slots. |
| Messages | A logged write, a hint and up to two looks. Valkey stores none. | Nothing. |
| Large values | The link takes a third with its UDP, and its cipher half of that. **Every read went to the leader,** since a follower was busy only from 2,000 reads a second. | Large replies now count. |

### Large replies make a follower busy

Each 2 KiB of a reply counts as one more read, which is about what it costs the links. No answer depends on that rule. **The gain is modest,** since on crowded cores a follower often lags, and then rests.

| With 100 KB values | Reads at followers | KB on the links, for each request | CPU µs |
| --- | --- | --- | --- |
| Before | none | 163, 164, 156 | 2,095, 1,947, 2,352 |
| A KiB counts, but only towards being busy | about a tenth | 168 | not clear |
| **2 KiB count, towards every rate** | about a third | 133, 141, 135 | 1,712, 2,119, 2,569 |

The writes alone need about 100 KB. The gain in processor time is within the noise there.
With 4 KB values at about 5,000 requests a second, side by side, the first variant cost 0.87, 0.80, 0.84, 0.67 and 0.98 of the base. The second was not timed so. At a peak, followers served those reads already.

The cipher hashes each packet twice, because it takes counter mode from GCM. `cipher.NewCTR` would allocate for each packet, and we put its gain at 4%, so it was not tried.
