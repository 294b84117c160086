# X43. On lossy links with busy processors, more requests fail than on 3f89889

**State:** open.

**How it showed.** The lab's `full-rate-gray` showed it in [six runs of each build](../leaders-on-saturated-cores.md#against-the-release), before `9e828116`.

**Cause.** At first it was not found. The tail tended to be longer with no fault too, so loss is probably not the whole reason.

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

## Clients that hang up make the collapse

A model ran `full-rate-gray` for 8 s with 2,500 clients, on two cores of a machine that was very busy. The builds took turns under one lab, and each figure is one run. Every verdict was `ok`.

| Requests a second, and the clients' timeout | Build | Failed, % | Changes of leader |
| --- | --- | --- | --- |
| 9,000, 500 ms | `41cac48a` | 19, 72, 69, 23, 81, 55, 66 | 120, 88, 32, 72, 125, 24, 16 |
| | `3f89889` | 53, 2, 4, 57, 42, 73, 93 | 108, 8, 0, 92, 82, 195, 136 |
| | `9e828116` | 71, 98, 97, 87 | 153, 251, 140, 228 |
| | `41cac48a` without the lobby | 60, 92, 79, 69 | 56, 141, 88, 80 |
| | `41cac48a` without gathering | 94, 98, 99, 97 | 56, 41, 30, 11 |
| 5,000, 500 ms | `41cac48a` | 12, 79, 84, 12 | 0, 8, 136, 24 |
| | `3f89889` | 83, 0.2, 78, 64 | 155, 120, 184, 168 |
| 9,000, and the recommended 3.5 s | `41cac48a` | 0, 0.3, 0, 19 | none |
| | `3f89889` | 3, 39, 0.1, 11 | 40, 105, 19, 56 |

- **It is mostly [X42](X42-impatient-clients-cut-goodput.md).** With patient clients the same cores served nearly all of a load under which impatient ones got less than half. Several collapses began before the links lost anything.
- **It is no clear regression.** In the eleven runs with impatient clients, the two builds failed a mean of 52% and 50%. With patient ones the newer failed less, and kept its leaders. `9e828116` was worse than both.
- **The lobby was the wrong suspect.** After the first three pairs it seemed to be the cause, since only the newer build's clients failed to connect. They do so without it too, and it helped in all four rounds. So did gathering.

No fix was tried.

**Left to try.** That of X42.

**Test.** `TestLossyLinksOnSaturatedCoresFailNoWrite` in `internal/lab/scenario` is marked. It failed 15 of 13,416 writes on two cores.

## In short

**What a user would see.** Requests fail: on two cores, about half of them, as with `3f89889`.

**What it takes, and how often.** Lossy links meet saturated processors, and clients give up after 500 ms. With the recommended timeout, three runs of four failed at most 0.3%, and one 19%.
