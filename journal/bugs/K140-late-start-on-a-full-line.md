# K140. A write that was started late on a full line ended as `UNKNOWN`

**State:** fixed. It was never released.

**How it showed.** Case 73 of `TestLinesTooNarrowForTheLoad` left three writes in doubt at `8cc468f`, on 15 nodes with room for 30% of the load behind buffers of 5 ms. The next change drew it anew, and it passed.
It looked like [L8](L8-deep-buffer-leaves-writes-in-doubt.md), but the release has none of it. These are the failures among 56 such cases (`-first 13 -cases 1680 -shards 30`):

| Program | Failed |
| --- | --- |
| `3f89889` | 0 |
| `1cc2049`, whose failures were not traced | 3 |
| Before the fix | 6 |
| The same, with the release's deadline of 2.85 s | 1 |
| With a wait of 700 ms | 0 |

Of 56 fresh cases (`-first 3013`), 7 fail without the fix, and none with it.

**Cause.** An origin that holds few writes tries a shed one again for 1.4 s. Each of four traced writes had waited so for over a second before its last attempts. Its links were near their least rate and lost a third of their packets or more.
There a write took 1.3 to 1.7 s from its start to its commit, and the deadline is 2.5 s.

**Fix.** While the origin finds a line full, such a write waits for half as long, and is then refused. A small request in a flood of large writes waits as before.

**Cost.** On a full line, some writes get `TRYAGAIN` after 0.7 s that might have been served later.

**Test.** `TestAWriteIsNotStartedLateOnAFullLine` in `internal/sim`. In six cases, 10 to 46 writes were kept for 1.4 s and then refused without the fix, and none with it.

**Review.** Nobody else has tried to break it yet.
