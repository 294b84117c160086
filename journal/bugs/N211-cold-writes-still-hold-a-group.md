# N211. Some writes to cold keys still hold up their group

**State:** open.

**How it showed.** The fix of [K65](K65-cold-keys-hold-a-group.md) left these forms, as [cold writes](../cold-writes.md) and [collections](../collections.md) say. A sweep over deleted deadlines, and Pebble's own stalls, are not metered either.

**Cause.** The meter cannot count reads of the disk, since every replica must count alike. What the leader has not fetched ahead is read on the group's only state machine.

**What was tried.** Those pages describe the fetching that was built. Then a write waited for as long as its fetch moved, got `TRYAGAIN` at 2 s, and left the fetch running for its retry
([the patch](../spikes/cold-writes-wait-for-their-fetch.patch)). The first draft did little, since the retry of a costly write found the node's one costly fetch taken, by itself, and went ahead.
One real node with reads of 2 ms ran each script once, beside a client that set a hot key:

| Cold keys | The script, and the slowest `SET` | With the patch |
| --- | --- | --- |
| 800 | `OK`, 0.33 s | `OK`, under 0.01 s |
| 1,500 | `UNKNOWN`, 1.9 s | `OK` at the second try, under 0.01 s |
| 4,000 | `UNKNOWN`, 2.5 s, and two failed | `OK` at the fifth try, 0.01 s. With a cache of 16 MiB it ended as without the patch. |

It was not kept. On three nodes where only the leader's reads took 100 ms, a script of 30 cold keys was answered in 1.0 s five times of five, since the followers applied it. With the patch it took 1.8 s or more, and once got `TRYAGAIN`.
So one slow disk would refuse a write that a sound majority commits, which is an ordinary fault and a breach of promise 5.

**Left to try.** Keep that wait only while a majority's disks are slow. Followers would have to tell the leader so.

**Test.** `TestAWriteIsNotLoggedWhileItsDataIsStillCold` in `internal/core` is expected to fail. It shows only the first form.

**What a user would see.** A write to many cold keys holds up the rest of its group.

**What it takes, and how often.** Fetching the keys takes over a second, as for a script that visits a thousand in turn. Or the write is the first in a while to find the disk slow, or it intersects or draws from cold collections. Split the write, or read its keys first.
