# X43. On lossy links with busy processors, more requests fail than on 3f89889

**State:** open.

**How it showed.** The lab's `full-rate-gray` showed it in [six runs of each build](../leaders-on-saturated-cores.md#against-the-release), before `9e828116`.

**Cause.** It was not found. The tail tended to be longer with no fault too, so loss is probably not the whole reason.

**What was tried.** The fix of [H50](H50-starved-fleet-collapses.md) may bear on it.

The comparison was repeated with `6c5fe2a2`, in turns, on two cores with no other work. The first two seeds had 2,000 requests a second for 8 s, and the other three 5,000. Every verdict was `ok`.

| | `3f89889` | `6c5fe2a2` |
| --- | --- | --- |
| Failed, % | 0, 0, 0, 0, 14.3 | 0, 0, 0, 0.1, 0 |
| Changes of leader | 0, 0, 0, 0, 92 | none |
| The lab's headline p99, ms | 180, 58, 165, 176, none | 151, 260, 214, 3,897, 1,017 |

So the newer build did not fail more, though its tail still tends to be longer. Five runs do not show that the collapse is gone.

The collapse is not gone. On two cores, at 9,000 requests a second, `full-rate-gray` ran seven times each with and without the links' fixes for Q306, in turns.
Without them four runs failed requests, up to 31%, and one changed 32 leaders. With them three did, up to 17%, and one changed 112. At 8,000, two of six runs with them failed requests, 3% and 38%, against none of four at `4fc21d22`.
So few runs cannot tell the builds apart. The collapses were not traced.

**Left to try.** Repeat it with other work on the same cores. If the gap returns, bisect the speed work between the two.

**Test.** `TestLossyLinksOnSaturatedCoresFailNoWrite` in `internal/lab/scenario` is marked. It failed 15 of 13,416 writes on two cores.
