# A line that is too narrow carries only what it must

2027-01-09. Current. It follows [full-lines.md](full-lines.md) and [crossing-clients.md](crossing-clients.md), and closes most of [L46](bugs/L46-refusals-send-clients-across-a-full-line.md).

## The problem

The referee's `hard/too-narrow` failed 8.2% of its requests in one run, against a mark of 3%. We made the referee [count each half second's](spikes/too-narrow/referee-trace.patch) answers by zone, and each line's bytes by protocol.

The nodes shed about the right amount at first. But one `TRYAGAIN` makes a whole zone's clients shun that node for a second. Within a second about half of all answers went to another zone, over the same lines. Clients' TCP then took
280 to 440 kB/s of a line of 875, and the nodes gave way to it. In a bad run the waiting clients opened thousands of connections a second, and those took the rest. So **a refusal costs more of the line than the request would have.**

## The roofline

The leader's busiest line needs about 1,350 kB/s: 450 for each of two followers, and 450 for replies to reads. Only one of those thirds is needed. A commit needs one follower outside the leader's zone, and that follower can answer
reads from its own data. The product could already do both, but rested followers only in a burst, and served reads at a follower only from 2,000 a second, on links without loss.

## What we tried

Real processes, six cores for each run, 15 s, seeds 1 to 3. The [switches](spikes/too-narrow/switches.patch) were first forms. Rows with resting also had the two rules of [L4](#l4-retries-behind-deep-buffers), which were dropped.

| Design | Failed, % | Refusals a second |
| --- | --- | --- |
| As it was | 0.33, 1.5, 0.45 | 2,354 to 2,776 |
| New connections are never slowed | 1.0, **16**, 0.19 | 1,477 to 2,951 |
| Only those with a round trip of over 1.5 ms are | 3.7, 3.7, 0.02 | 1,879 to 2,267 |
| Followers rest on any full line | 0.47, 7.3, 10 | 1,979 to 2,469 |
| That, with no slowing, and shed requests tried again for 350 ms | 3.9, 0, 0 | 972 to 1,551 |
| Resting, and followers serve reads behind a full line | 0, 0, 0.13 | 0, 0, 1,231 |

Our first guess was that slow greetings did the harm, since they also turn away a node's own zone. They do not: without them one run collapsed, and so did one of `crossing-clients`.

The simulator shows each part by itself. This is the goodput of five nodes, of 4,000 requests a second, when the busiest line has a third of the room that the load took. Its clients stay in their zones.

| Design | Three seeds |
| --- | --- |
| As it was | 2,250, 2,319, 2,431 |
| Followers serve reads | 3,307, 3,255, 3,337 |
| And the others rest | 3,625, 3,580, 3,762 |

Fifteen nodes with 15 groups served about 2,900 of 6,000 at a room of 0.3. The old code was not run beside that.

## The design

- **A follower serves its clients' reads** from when the leader says that its link is full, until 2 s after it last says so. The leader says so in the heartbeats that follow a cut, and not only in every eighth. No format changed.
  The reads are confirmed [as any follower's are](follower-reads.md). A read that was shed meanwhile gets one more try.
- **Followers beyond one majority rest for a second** when a line is full. The code that recognised bursts has gone, with its two constants.

Resting on any full line had [failed before](crossing-clients.md#when-to-rest), because followers that catch up fill a line too. It took five forms:

| Who rests | Result |
| --- | --- |
| Every spare follower, for 3 s | 4 of 24 cases of `TestOutages` caught up late |
| Those that are not waiting to catch up, for 1 s | 4 of 101 did, since a follower that was away is not waiting yet. With clients at both nodes of a zone, 214 to 1,880 of 24,000 requests were refused at a room of 0.62 |
| Any, but only while requests wait at the link | Outages were sound, but the rest began too late: 25 to 123 were refused in the first second |
| Those that lack under 64 KiB, and again while requests wait | 0 to 21 were. But in a burst a follower lacks more than that before the line proves full, and 62 writes of `TestABurstThatAMajorityCanCarry…` failed |
| Those that lacked so little within the last half second. This ships | That test's load failed no write on five seeds |

The old code passed that test by luck. Without the test's background clients it failed 270, 0, 2, 683 and 250 writes on those five seeds.

The onset can still be slow. In 2 of 16 simulated cases at a third of the room, goodput took 1.5 and 2.5 s to rise, where the rest took 0.5. In the one that we traced, the first overflow stalled the chosen follower, so a resting one
became needed, and both then had a backlog to clear.

**The cost.** While a line stays too narrow, a write is on three disks, and no longer only for ten seconds. Such followers could not keep up before either. A read at a follower that has just begun to rest waits up to 100 ms before it is passed on.

## L4: retries behind deep buffers

L4 stays open. Its trace showed a flood of our own: once lines overflow, origins send about 2,000 further attempts a second, each of 3.5 KB. But stopping those is not enough. Cases that fail, of 16, with the first forms of resting:

| Rule | Old resting | Resting on any full line |
| --- | --- | --- |
| None | 10 | not run |
| Further attempts on a full line share a budget of bytes | 11 | 8 |
| That, and an origin holds back large writes for 400 ms after a shed | 10 | 5; 8 with rests of 1 s |
| No hedge at all on a full line, and the holding back | not run | 3 |

The last also never sends a request that once found its link full, so it gains by accident, and it breaks promise 5 if a path dies. None shipped. In the failing cases the clients alone offer 6 to 12 MB/s to lines that carry 8 in all,
and fill two of the six by themselves. No rule at a node can end that. It can only make it rarer.

## L1, L8 and L45

- [L45](bugs/L45-random-loss-taken-for-overflow.md) is fixed.
- [L1](bugs/L1-line-with-room-taken-for-full.md) stays open. A climb of a second is accepted 1.7 s after it began, which is as soon as its end can be known. Making no second cut while the links are in doubt left 43 to 396 of 6,000 requests refused, against 111 to 259.
- [L8](bugs/L8-deep-buffer-leaves-writes-in-doubt.md) stays open. In four cases 0 to 42 of 18,000 requests were left in doubt, against 0 to 18 before. All began in the first 1.25 s, before the first cut could have shown its effect.

## Results

The unchanged referee and the lab, with eight cores for each run on a quiet machine, and the two builds side by side ([run.py](spikes/too-narrow/run.py)). "Before" is `7f1ec8e1`. "After" also has that day's other changes.
Every verdict was `ok`, and no leader changed. All the runs of this page took about ten core-hours.

| Scenario | Mark | Before, seeds 1 to 3 | After: seed 1; 2; 3 |
| --- | --- | --- | --- |
| `too-narrow`, failed % | 3 | **8.2**, 2.4, **4.5**; earlier 0.29, 0.94, 0.03 | 0, 0, 0, 0; **4.9**, 0, 0, 0; 0.40, 0, 0, 0.03 |
| `crossing-clients`, failed % | 1 | 0.01, 0.38, 0.03, [on another day](results-of-0.4.0.md) | 0.08; 0.40; 0.22 |
| `wandering-delay`, headline | 500 ms | 207, 208, 206, likewise | 208; 207; **657** ([L47](bugs/L47-one-slow-run-on-a-wandering-line.md)) |
| `narrow-lossy`, headline | 30 ms | **32**, 23, 26 | 22; 22; 20 |
| `too-narrow` at 3.6 Mbit/s, a third of the load, failed % | none | 31, 39, 40 | 36; 38; 29 |

In eight of the twelve runs of `too-narrow` next to no attempt failed, and the headline was 182 to 387 ms. Once refusals begin, the old spiral can still follow. The run that failed 4.9% was not traced, and the referee called itself saturated in it.

Goodput was measured with the lab's clients, which retry at once and whose bytes do not use the lines. They only write, on lines of 3.5 Mbit/s that carry about 620 writes a second. For 8 s they offer 1,850.

| | Before | After |
| --- | --- | --- |
| Goodput, as a share of 620 | 65, 60, 63% | 79, 92, 76%; and 88, 79, 81% |
| Until writes have a p99 of about 10 ms, if the lines then heal | 2, 2, 1.5 s | 2, 2, 2 s |
| The same if only the surge ends | over 4.5 s, at 1,300 and 2,450 a second | over 4.5 s |

The last row is the clients' own backlog. They keep each request for 5 s, and the lines have room for only 420 a second more than the steady load. At four times capacity, an earlier form of the change served 518, 384 and 320 a second,
against 534, 435 and 502 before. The final form was not run there.

## L47: gathering, and not resting

We suspected resting for the run of 657 ms, because it was the newest rule. A [patch](spikes/too-narrow/events.patch) logged every rest, proof of a full line, cut and late turn, and [its script](spikes/too-narrow/events.py) watched the host for stalls.
Each batch's size was fixed beforehand. Every verdict was `ok`, no request failed, and no leader changed.

**On a quiet host it did not recur.** These are the headlines in ms of `d48c9b1a`, with eight cores for each run:

| Seeds | Headlines |
| --- | --- |
| 1 to 16 | 206, 306, 363, 209, 206, 236, 206, 205, 207, 207, 206, 208, 206, 206, 206, 208 |
| 17 to 32 | 205, 322, 289, 208, 207, 207, 207, 207, 320, 208, 207, 207, 206, 207, 207, 360 |
| 33 to 48 | 207, 205, 269, 207, 207, 206, 208, 208, 207, 206, 206, 270, 253, 206, 263, 206 |

No follower rested, and no line proved full. Three runs had a stall of the host, of at most 30 ms. In every run some writes took 1.2 to 1.9 s at the fault's onset, which the mark's 3 s of grace leave out.

**On a busy host it did.** We meant to try pauses next, on five cores of a busy machine. But those five runs had 991, 1,396 and 1,574 ms with pauses of 100, 200 and 400 ms, and 1,112 and 1,302 with none. The two that logged [gathering](bugs/H50-starved-fleet-collapses.md) showed it throughout.
So we staged a shortage of processors on the quiet host, in two ways. A star marks a run in which a node gathered after the grace. No follower rested then.

| Build | Six or seven cores, with two busy loops on each for one second; seeds 1 to 10 | Four cores; seeds 1 to 8 |
| --- | --- | --- |
| `7f1ec8e1`, before gathering | 335, 300, 207, 235, 211, 302, 206, 207, 220, 232 | 209, 210, 210, 209, 210, 213, 211, 217 |
| `d48c9b1a` | **871**, 207, **804**\*, 366\*, 208, 208, **622**\*, 208, 405\*, **702**\* | 210, 268, **660**\*, **893**\*, 356\*, **689**\*, **668**\*, **1,222**\* |
| A node that is alone in its zone never gathers. This ships | **672**, 208, 360, 208, 208, 275, 209, 220, 208, 208 | 284, 210, 360, 341, 216, 210, 210, **1,154** |
| That, and a strained host keeps its copies on paths of over 60 ms | lost to a time limit | 210, 209, 210, 221, 211, 209, 210, 215 |

So 9 of 18 runs missed the mark before the fix, 2 of 18 after it, and none with `7f1ec8e1`. Three misses were not gathering's:

- In the run of 672 ms a host was strained for 0.7 s, and so sent no copies. That rule is older. The last row lifts it, but one run is too little reason to send more packets from starved hosts.
- In the run of 871 ms a line counted as full until 6 s into the fault, and its copies stopped. The proof came before the logged part of the run, so we do not know what it was. [L1](bugs/L1-line-with-room-taken-for-full.md) is about such proofs.
- The run of 1,154 ms logged no event of the links, and the referee called itself saturated. It is not explained.

Stopping every node that has no *link* inside its zone would also cure clusters of five zones. We did not, since those would lose the cure for H50.

The lab's `overload` is where five nodes might miss gathering. On five cores of a busy machine, in turns, its goodput in the surge was 24 to 36 thousand a second without the fix, and 24 to 35 with it, in five runs each.
As shares of a capacity that was measured anew each time, those were 44 to 89% and 51 to 73%. No leader changed.

## The three marks at `b119a3b9`

With eight cores for each run, seeds 1 to 3 met all of them. `wandering-delay` had 208, 207 and 208 ms, `crossing-clients` failed 0.01, 0.31 and 0.10%, and `too-narrow` failed 1.7%, none and none. Every verdict was `ok`, and no leader changed.

**The fix of L47 may have a cost in `crossing-clients` when processors are short.** With four cores for each run, seeds 1 to 4 failed 0.10, 0.87, 0.60 and **2.2**%. Beside them `4b8d0f74`, the commit before the fix, failed 0.10, 0.13, 0.43 and 0.19%.
That does not settle it: the runs are few, the builds differ by other commits too, each had its own half of the machine, and the referee was saturated in all eight. [On a busy machine](promises-under-cold-data.md) a build without the fix also failed 2.6%.
The switch in [the patch](spikes/too-narrow/events.patch) would compare the fix alone.

## The aims for lines

| Aim | Met? |
| --- | --- |
| One design, and fewer than 134 constants | **No.** There are about 200, of which [a third concern overload](one-overload-design.md#a-second-count). Two rules went |
| At three times a line's capacity, 80% of the peak goodput | **In three of six runs,** and the worst had 76%. With clients that retry across the lines, a third of all requests fail |
| No leader changes there | Yes |
| The usual p99 within 2 s | Yes if the line heals, to the nearest half second. **No** if only the load falls |
| At most 1% of `crossing-clients` fails | Yes on three seeds with eight cores. **Not always** with fewer |
| A line that is too narrow sheds only the excess | **In 14 of 15 runs** `too-narrow` met its mark. The first 0.5 to 2.5 s of a full line refuse more than the excess |
| `wandering-delay` within 500 ms | Yes on a quiet host, in 51 of 51 later runs. With processors short, **in 16 of 18** |
| A delay that climbs costs no request (L1) | **No** |
| A returning node is needed for at most 10 s, or promise 1 forbids that (P7) | **In part.** [The argument](bugs/P7-slow-returning-node.md) holds for Raft's elections. It does not rule out merging logs, or cover a late start |
| The rarer breaches get no more frequent | L2 showed in 7 of 300 cases, against 6 before, and L6 in none of 40. L4 showed in 7 of 16, against 10. The others were not counted |
