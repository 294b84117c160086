# One design for overload

## The problem

Over 36 mechanisms limited, shed or retried a request. Three places retried, three queues held slow work, and the rule for shedding had three exceptions. Some defeated each other.
And a cluster that was short of processors still collapsed. [docs/overload.md](../docs/design.md#overload) has the design that came of it. [The earlier journal](overload.md) has how the first one grew.

## What replaced what

Each row has a test in `internal/core`, which was run on the old code too.

| Was | Is | The test, before | And after |
| --- | --- | --- | --- |
| Three exceptions: a stuck state machine, large reads, and commits that were late only for a moment | A wait is measured up to when its queue last moved | With steps of 400 ms, 90 of 100 writes ended in doubt | 24 |
| Small writes were spared when commits were late, but not on a full link | Large writes never count against small ones | 840 of 2,930 small writes were refused beside writes of 10 KiB | none |
| The first hedge of each late request was free | Those that the leader has share 16 in a tick | 2,906 extra attempts for 3,000 writes | under 300 |
| Three queues of slow work, with a time limit each that knew nothing of the deadline | One queue, and the origin recalls | A late write ended in doubt and was applied. So was an abandoned one | Neither is applied |
| Large writes waited 2 s for a stuck group, holding the memory of all groups | They are shed once it has stood still for 1 s | none was refused in 1.2 s | all that waited |
| The session retried small commands behind large ones, by three signs | The origin does, by what it holds | | |
| Nothing | The gate, and the pace of refusals | 12,000 sudden writes on slow disks all ended in doubt | none |

## The gate

The plan had no gate. The earlier journal had turned down a limit that adapts to latency, since it would take slow links and elections for overload.

Then we put five nodes on one core, under 18,000 clients that wait 5 s, and logged the queues twice a second. Requests were 1 to 2.7 s old at their origins, while the leader's
state machine showed a wait of nothing. They waited a little in each of many places. Only the origin sees the sum.

[spikes/overload](spikes/overload) has the load. Each figure is one run of 8 s, as a share of what a thousand clients got in the same run, on a busy machine.

| Design | Goodput | In doubt | Slowest answer |
| --- | --- | --- | --- |
| One wait at the leader, and no gate | 17% | 15,896 | 3.2 s |
| A gate that closes once answers are late | 12% | 12,656 | 3.1 s |
| A gate that starts at 1,024, and moves by one with each answer | 23% | 1,870 | 3.7 s |
| That, and one refusal for every two answers | 60%, 71% | 0 | 2.2 s |
| The same, with one for every four | 61% | 0 | 3.1 s |
| With "late" judged by one and a half times the gate's own quickest answer | 37% | 208 | 2.7 s |
| With the quickest taken from before the crowd, and a floor of 256. This ships | 80%, 85% | 0 | 2.3 s, 2.4 s |

Two later runs of the finished code gave 72 and 70%, with none in doubt and no answer after 2.4 s. In turn with them, the code from before all this work gave 17 and 14%, with 12,257 and 17,073 in doubt,
and answers after 3.3 s. Steady clients were back to their usual latency within 1.5 s with either.

- The first gate closed too late, since a sudden crowd is all under way before any answer is late.
- A gate alone turns a flood of writes into a flood of refusals, which cost a read and a write each. It takes both.
- Slow syncs look like a queue. The fourth row refused 29% of a load that fitted, on syncs of 200 ms. The last two rows refuse none of it. A gate that is at its floor and still late takes that time for the new usual one.

## Scripts

Three thousand clients of a slow script are no crowd at any one origin, and they stopped a group for seconds ([P20](bugs/P20-a-crowd-of-scripts-stops-a-group.md)).

| Design | Goodput |
| --- | --- |
| As it was | 16 to 23% |
| [Any shed shuts a gate](spikes/overload/gate-after-a-shed.patch) | 25 to 48%. The first burst is still logged whole |
| Scripts count as wide, by the time that they took. This ships | 92%, 97% |

Their metered work alone would not do, since these starved nodes took over ten times what the meter says.

## The lab's scenarios

These ran side by side on 32 cores, with clients that retry at once, and three seeds for each build in turn. "Before" has the one wait and the poller, but no gate and no pace of refusals.
These runs and those of [crossing clients](crossing-clients.md) took about 7.5 core-hours.

| Scenario | Before | After |
| --- | --- | --- |
| `overload` on 12 cores: capacity, in thousands a second | 94, 104, 105 | 101, 107, 107 |
| Goodput in the surge | 86, 74, 84% | 76, 80, 81% |
| `TRYAGAIN`, in thousands | 321 to 462 | 96 to 104 |
| Back to twice the usual p99, counted from when the clients give up the surge's last request | 1.8 to 4.5 s | 2.3 to 3.5 s |
| `overload` on 6 cores: goodput in the surge | 52, 42, 34% | 42, 47, 54% |
| Leader changes there | none | one, in one run |
| `retry-at-once` at 40,000 a second, with 15 nodes and the lab on 8 cores: failed | 31, 14, 0.4% | 38, 5.8, 3.6% |
| Leader changes there, of which 8 are needed | 8, 8, 8 | 32, 8, 16 |

So the gate gains nothing for the lab's clients, which hang up after 500 ms. On 6 cores the lab itself took 2.3 and ran up to 2.5 s late. The extra leader changes were [traced later](leaders-on-saturated-cores.md), and three runs
cannot tell them from chance. The time to recover includes the clients' own backlog, of up to 5 s of requests.

## What is not met

Clients that hang up after 500 ms and connect again are another matter, once there are more of them than the cluster serves in 500 ms. On one core goodput was then 7 to 60%, with or without the gate,
and the clients' own core was saturated too. Serving the newest waiter first gained nothing (13 and 18%, against 19 and 38%). Accepting slowly only made goodput swing: all clients time out together,
and the kernel's queue then holds 4,096 dead connections. A shorter queue there, with accepting paced by prompt answers, is untried.

A wrong guess cost some time. The first collapses that we saw were the lab's own: its starved clients hung up on replies that were already in their sockets, while the nodes stood idle.

## What stays, and why

| Mechanism | Why |
| --- | --- |
| The session requeues a bulk load | A batch has commands of many dates, and only the session can part them. At the origin the oldest would end in doubt |
| Refusals in a row are slowed | That also covers `CLUSTERDOWN`, the first of which must come at once so that a client can try another node |
| The session's timer, and its measure of starvation | They answer when the loop is late ([P8](bugs/P8-starved-node-answers-late.md)) |
| The window begins at 64 KiB, though "large" is 2 KiB | Otherwise writes of 4 KiB would wait behind those of 1 MiB |
| The gateway's two budgets of memory, and its guess of a reply's size | They are the one credit already. The origin's second count of the same bytes has gone |

## Constants

We counted the named numeric constants of `core` and of `gateway` with its subpackages, leaving out enumerations and tests. The plan had counted 134, at `a71f69c`. When this work began there were 177.
The files of this design had 55 of those, and now have 39. Features that landed beside it brought the whole to 189, so the aim of fewer than 134 is missed by far.

### A second count

A new count, by a program that also takes in constants inside functions, finds 193 where the paragraph above has 189. It finds 104 at `a71f69c`, or 132 with enumerations, so the plan's 134 probably included those.
On 2027-01-09 it found 197, and 200 an hour later. This is the 197, which a model sorted by purpose:

| Purpose | Constants |
| --- | --- |
| Limits and timings of overload, in the core | 36 |
| The same in the gateway, most of them for memory and stalled clients | 30 |
| Features: sick nodes, hot groups and follower reads; the catalog, moves and disputes; blocking and messages; further commands; cold keys | 23 + 18 + 15 + 11 + 4 = 71 |
| Guarding the port against strangers | 18 |
| Sizes of buffers and steps, the poller, sweeps, gossip, and marker values | 42 |

**Fewer than 134 would take deleting 64 of the 66 that concern overload.** The aim is missed, and this design cannot reach it.

### What is left in the core beside the four

We looked for rules that the four mechanisms had made needless. Two went. The rows marked "read" were judged from the code and the journal, and were not turned off.

| Rule | What it protects | Outcome |
| --- | --- | --- |
| At most 64 costly writes share a permit | Logging writes in vain | **Deleted.** An entry's 16 KiB bounds that. In `TestACrowdOfCostlyWrites…` 400 writes took 732 ms with it and 496 without, in as many entries |
| Recognising a burst, and its longest rest (in `replica`) | Catching up after an outage | **Deleted**; see [too-narrow.md](too-narrow.md) |
| Tiny replies pass a link's queue | Writes whose reply stands behind those of reads | Kept. Without it 33 cases of narrow lines were no worse. But at a node outside the group, under a flood of 8 KB replies, writes ended in doubt on 2 of 6 seeds, and on none with it. No test pins that |
| A write of over 256 bytes that has arrived is not hedged | Lines, beside a slow disk | Kept (read). The budget of hedges counts requests and not bytes. The script `write_joined` pins it |
| The window's range, its three shares, and its bytes in a turn | Heartbeats and small writes | Kept (read); [each was measured](long-turns.md) |
| Permits for each node, their lapse, and the memory of costly reads | Small requests, with 120 groups | Kept (read); [measured](work-bounds.md#wrong-guesses) |
| The backlog of costly replies | A link's memory, since only small messages make it count as congested | Kept (read) |
| Replies to recent large writes | Lines, against retries | Kept (read). In a collapse they gave up to two thirds of the answers |
| Bounds on the slow queue, on copies of a write, and on unconfirmed answers | The loop and memory | Kept (read) |
| New connections are slowed (in the gateway) | Lines, against clients of other zones | Kept. Without it one run of `too-narrow` failed 16% |
