# L4. A short burst keeps narrow lines down, through retries

**State:** open, on lines with deep buffers, for clients that need no new connection to retry. It is fixed for the referee's.

**How it showed.** The referee's `recovery/crossing-clients` puts four times the load for 4 s on lines that are 60% full. Then 18 to 45% of the run's
requests failed, and groups froze for 9 to 18 s. The check of the promises calls it P5. With the clients off the narrow lines none failed, and with
clients that wait 3.5 s, 0.1% did.

**Cause.** Clients give an attempt 500 ms, and then send its 4 KB again through another zone, over the same lines. That keeps the buffers full. The
nodes give way, so nearly every request is late and is retried.

**Fix.** In a burst each group sends over a full line only to one majority, so most of the burst fits. A node that refuses requests is slow to greet new connections, which keeps
the excess off the lines. A repeat of a large write is answered without the log. [The journal](../crossing-clients.md) has the figures. Nothing holds back clients that
have connections to spare, once the buffers are deep, or a burst is too much even for a majority or comes with no steady load before it. Clients that wait and back off as [the guide](../../docs/clients.md) says avoid that.

**Cost.** Two of a group's five replicas lag during a burst, and new connections wait while a line is full.

**Test.** `TestABurstThatAMajorityCanCarryCostsNoWrite`, `TestOnlyRefusalsForAFullLineSlowNewcomers` and `TestARepeatOfALargeWriteIsNeitherForwardedNorLoggedAgain` test the three parts.
`go test ./internal/sim -v -run OutlastItself` is still marked as expected to fail, and shows what is left. Its clients have no connections, and its lines buffer 200 ms, against 50 ms in the test that passes.

We first blamed its burst, which comes after only 2 s of load. Varying the marked test shows that the buffer matters more. This is how many of cases 0 to 11 show the bug:

| Program | Load before the burst | Groups | Buffer of 50 ms | Of 200 ms |
| --- | --- | --- | --- | --- |
| `3f89889` | 2 s | 15 | 3 | 12 |
| Level 4 | 2 s | 15 | 0 | 8 |
| Level 4 | 6 s | 15 | 0 | 5 |
| Level 4 | 17 s | 15 | not run | 5 |
| Level 4 | 6 s | 20 | 0 | 2 |

Nearly all of those at level 4 fail most of their writes. A likely reason, which was not traced: a request crosses full lines several times, and three waits of 200 ms outlast a client's 500.

It has since been [traced](../too-narrow.md#l4-retries-behind-deep-buffers): the clients alone then offer more than two of the lines carry. Three more rules were tried, and none cured it. Followers now rest on any full line, and not only in a burst.

**Review.** There has been none.

## Shallow buffers too

With buffers of 50 ms, about half of the cases lose writes: 11 of 24, both before and after the fixes of Q306. The first refusals send clients across the lines, and the nodes then give way to them.
Three attempts changed nothing: [rests that end at different times](../spikes/staggered-rests.patch), rests of 4 s, and the smallest window for catching up on a full line. In each, at least 6 of 12 cases lost writes.
Both tests now [judge many cases](../test-changes.md#bursts-and-narrow-lines).

## In short

**What a user would see.** Requests go on failing long after a burst of load has ended.

**What it takes, and how often.** Lines are 60% full, and clients give up after 500 ms and retry through other zones on open connections. It shows in most simulated cases with buffers of 200 ms. With 50 ms, half of them fail writes during the burst.
