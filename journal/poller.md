# Clients' sockets in a poller

## The problem

At one group's peak, waking and scheduling took 30% of the nodes' time, and the gateway 11% ([the profile](speed-after-rows-and-turns.md)). A request woke its connection's reader, the loop and a sender.
Go shares processors equally among goroutines, so a crowd of readers also starved the loop. A probe with a gate, parser slots, converter slots and a pool of senders existed only to undo that.

## What was built

A connection has no goroutine, lock or timer of Go's. Whatever concerns it puts it in line, and a worker *visits* it: takes its results, reads, parses, advances the session and writes.
A *pass* of visits lasts at most 0.5 ms, and its calls go to the loop together.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does it use several cores? | One rotation and one epoll instance. A pass that leaves connections waiting starts a helper, which ends when none is. | A poller for each share of the connections. A quiet node would wait on all of them, and one large value would hold up its whole share. |
| Who goes first? | Three connections with results for each other one. A command that has waited 0.5 s, and whose client has closed, is refused unrun. Both are reasoned, and tested on the fake clock. | One line, as at first. Under overload a request waited in it twice, the second time with its work done. |
| Edges or levels? | Edges, registered once. A short read has emptied the socket, unless the event said that the peer is closing. | Levels, which need a system call for each pause and each full socket. |
| What may run on the loop? | Connections that hold under 64 KiB. A session also says when its next command is slow: a new script takes up to 32 ms to compile, and one input can hold dozens. | Everything, with a check of the clock. That cannot interrupt one command. |
| TLS | The handshake runs on a goroutine behind the turnstile, since package `tls` cannot resume one. Then the socket beneath it is swapped for one that never blocks. A read may fail with a temporary error; a write may not, so one sealed record is kept. | Keeping goroutines for TLS, which would be a second implementation. |
| Accepting | A goroutine on the `net.Listener`, which pauses when 256 new connections await their first visit, but [not for long](bugs/A35-unread-requests-answered-late.md). | Accepting in the poller. A listener moves with its address, and a full port waits out a grace. |
| A loop that is stuck | The gateway's tick takes the lead back, and dates the unread input from when the turn began. | A timer for each turn. |
| macOS | kqueue, always beside the loop. It is compiled, and has never been run. | |

`starvation.go` stays. It measures how late the *host* runs the process, which no poller changes.

## Method

Five nodes and their load ran over loopback on a fresh virtual machine with 32 cores, with default settings, for 2.5 s after 1.5 s of warming. **So the runs are short,** and hold few compactions.
*Cost* is the nodes' processor µs a request, rates are thousands a second, and waits are ms. Each series had its own machine, so compare only within one.

| Load | Is |
| --- | --- |
| Referee | Its peak of one group for 4 s, with 512 in flight. Every answer is checked, and every verdict was `ok` |
| Hot | A generator in C with skewed keys, 79% reads and 512 in flight. It counts errors, and saw none, but checks no value |
| Cell | The same over 40 groups, with 2,048 in flight |
| Quiet | One group at 1,600 a second |

Two loads ran side by side on 16 cores each, or four on 8. **The upper cores were about a tenth slower,** which we saw only after the first series. Figures marked *local* are from two cores of a crowded machine, where one build varies by a third.

## Against the release

**A request costs 0.6 to 0.9 of what it does in `3f89889`, and the whole load costs the same. The aims were half the cost and twice the rate, and both are missed.** Pipelined reads are slower.
`9e2e41f` also has reads at followers and the rest of that day's changes. The builds took turns, three times each, every load on the same cores. Ratios are of medians.

| Load | Cores | Rate: `3f89889` | `9e2e41f` | Ratio | Cost: `3f89889` | `9e2e41f` | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Referee | 32 | 111, 105, 112 | 124, 132, 123 | 1.11 | 100, 102, 101 | 72, 68, 70 | 0.69 |
| Hot, 2,048 in flight | 32 | 173, 180, 176 | 239, 253, 238 | 1.36 | 74, 72, 75 | 49, 47, 49 | 0.66 |
| `full-rate`, 6 s | 32 | 190 | 190 | | 108, 105, 106 | 104, 104, 104 | **0.98** |
| TLS | 16 | 98, 101, 91 | 115, 129, 121 | 1.23 | 100, 97, 104 | 73, 66, 71 | 0.70 |
| `MULTI` | 16 | 42, 41, 40 | 41, 46, 42 | 1.04 | 251, 254, 255 | 203, 176, 183 | 0.72 |
| `SET`, pipelines of 16 | 16 | 89, 98, 93 | 92, 109, 99 | 1.06 | 97, 89, 90 | 61, 55, 58 | 0.65 |
| `GET`, pipelines of 16 | 16 | 305, 326, 330 | 242, 288, 248 | **0.76** | 12.6, 11.9, 11.3 | 10.9, 8.8, 10.3 | 0.87 |
| 4 KB values | 10 | 46, 48, 47 | 54, 68, 64 | 1.37 | 147, 142, 140 | 126, 95, 101 | 0.71 |
| 100 KB values | 10 | 3.7, 3.8, 3.9 | 3.4, 3.9, 3.7 | 0.98 | 1512, 1473, 1429 | 1350, 1078, 1196 | 0.81 |
| Quiet | 10 | 1.6 | 1.6 | | 1270, 1262, 1251 | 770, 724, 739 | 0.59 |

The pipelines are redis-benchmark's, on 64 connections to one node, and its reads find no key. The worst write p99 of `full-rate` fell from 632, 368 and 368 ms to 233, 219 and 290. The lab's `overload`, cut to 24 s, met all its marks in one run.
The three series took about 10 core-hours.

**Why pipelined reads are slower is not shown, and it is not fixed.** We guessed that helpers start too late, or that clients leave the loop too late. Both guesses were wrong:
[no variant](spikes/earlier-helpers.patch) is outside the noise. These are thousands a second, on 16 cores, at a node that leads one group. The host's own speed moved by a fifth during the series.

| Build | The only group | One of three groups |
| --- | --- | --- |
| `3f89889` | 274, 315, 361 | 201, 222, 269 |
| `302f2ff` | 263, 259, 298 | 243, 238, 285 |
| A pass ends after 64 calls and results | 294, 268, 277 | 243, 237, 277 |
| A helper for each 64 results that wait | 253, 267, 257 | 233, 241, 235 |
| A helper for each 32, and passes of 48 calls | 246, 300, 251 | 235, 292, 230 |
| Never on the loop | 253, 294, 251 | 245, 266, 237 |

So only a node that leads every key that it is asked for is slower. The first two rows of the last column were sampled by `perf` as they ran.
[The loss is older than the poller](speed-after-the-poller.md#pipelined-reads).

**What is left** is spread thinly. In a local profile of a hot group, clients' TCP takes 18%, most of it the write, which on loopback also runs the client's half. Waking takes 14%, the log and writing behind 13%, the link and UDP 12%,
allocation with its collection and page faults 12%, the gateway 11% and applying 9%. With 40 groups a request takes 56 allocations, many of them Raft's for entries of one or two writes. We expect that is why `full-rate` did not move, but did not profile it.

## What each change gains by itself

**The poller alone gains a tenth to a quarter of the cost at a peak, and nothing when quiet.** These are single runs, except where two are given. The host disturbed the first row and the first figures of the third.

| Build | Cores | Referee: rate; cost | Hot | Cell | Quiet: cost; switches |
| --- | --- | --- | --- | --- | --- |
| `60a7f46`, goroutines | lower | 89; 87 | 96; 95 | 115; 96 | 1086; 25 |
| The poller | lower | 100; 73 | 123; 73 | 124; 87 | 1073; 24 |
| **And the fix of [A31](bugs/A31-doze-leaves-the-bell-watched.md)** | upper | 86, 97; 77, 71 | 90, 121; 83, 67 | 112, 133; 90, 83 | 850, 830; 16 |
| That, never on the loop | lower | 103; 69 | 132; 66 | 134; 81 | 877; 22 |
| That, always on the loop | upper | 77; 69 | 75; 69 | 108; 86 | 901; 16 |
| That, with a busy loop applying in place too | upper | 97; 67 | 108; 65 | 114; 84 | 763; 16 |
| Both of the last two | lower | 82; 61 | 81; 55 | 99; 75 | 874; 16 |

So a busy loop must give its clients up, or it loses a third of its rate. On a quiet loop they save six switches a request, but the cost that those stand for is within this series' noise.

**Go's monitor.** It took 5 of 78 µs in a local profile. If it finds a thread in a system call on a processor that has not switched goroutines for 10 ms, it takes the processor, and then wakes about sixty times
in quick succession. The loop's threads are just such, as they write the log. They now yield before a write, once in 7 ms. Locally the monitor fell from 11.8 to 2.0 µs at 8,000 a second, and from 34 to 10 when quiet.
On 16 cores, hot cost 68.8 and 74.8 with that and 70.4 and 74.0 without, so **at a peak it gains nothing:** a busy loop yields in most turns anyway. On a saturated host the monitor still takes 7%.

**Allocation.** Calls are reused. A short command that has come whole is parsed in place. A request holds its first attempt, three lists are reused, and a large entry keeps its message's buffer. A hot request fell from 22 allocations in the first series to 18
in the second, which also has reads at followers. These were measured only together, and **their gain in time is below the noise.** A transaction that came at once is now answered in one write, where it took two; that was not timed alone.

## What gained nothing

Each differs from the build of that day by one change. The first figure is from the lower cores. [This patch](spikes/poller-variants.patch) has those that are more than a constant.

| Change | Hot: rate | Cost | 50 in flight: rate | At 50,000: cost |
| --- | --- | --- | --- | --- |
| None | 119, 105 | 69, 75 | 27.7, - | -, 112 |
| Turns at least 0.2 ms apart | 120, 108 | 69, 75 | 25.6, - | -, 116 |
| Turns at least 0.5 ms apart | 108, 102 | 70, 70 | -, 18.8 | 100, - |
| The poller's passes at least 0.15 ms apart | 119, 104 | 72, 74 | 27.1, - | -, 119 |
| A helper for each 24 connections that wait | 122, 108 | 71, 75 | -, 22.3 | 128, - |
| Passes of 0.2 ms | 126, 106 | 72, 78 | 27.6, - | -, 113 |
| Leaving the loop at a load of 0.5 | 118, 103 | 71, 75 | -, 22.0 | 122, - |
| Two more processors for Go | 118, 103 | 70, 74 | -, 21.5 | 125, - |

A long gap saves a seventh at a fixed rate, and costs clients that wait for each reply as much, as [before](turns.md#gaps-by-cost-not-shipped). Two of ten runs at 50,000 had a write p99 over 200 ms, as had five of twelve in the first series,
those all on the slowest eight cores. Their generator had one thread, which we suspect, but did not show, to be the cause.

- **Huge pages** for Go's heap and C's. Locally hot cost 65, 63 and 66 with them, and 65, 57 and 64 without. The program asks for none, so it has no first touches to make early.
- **Applying a group's few small requests in place on a busy loop,** to spare forty goroutines their wake-ups. Locally the cell cost 95, 91 and 107, against 88, 78 and 113.

## Mistakes

- The first fix of A31 could lose a ring ([A32](bugs/A32-doze-misses-its-ring.md)).
- Dating input early made timeouts end early ([A33](bugs/A33-blocking-command-times-out-early.md)).
- We took the 30% of waking to be the clients'. Most of it belongs to turns: at 50 in flight a request still takes 2.5 switches and 210 µs.
