# The tail on busy hosts: copies, gaps and a returning zone

2027-01-10. [The last trace](whole-load.md) left half of the gray tail to loss, and the return of a zone untraced. **The target of 50 ms is still missed in both rows.**

| Worst write p99, ms | Before | Now | What did it |
| --- | --- | --- | --- |
| `full-rate` | 180, 50, 72 | 65 | |
| `full-rate-gray` | 290, 96, 136 | 79; and 122, 77 with repairs that did not ship | Copies outlast long turns; relays go first; longer gaps |
| `full-rate-return` | 632, 509, 874, and 1,638 traced | 145; and 302, 209 without the longer gaps | Catching up gives way |

The first column is from another day and machine, and the second has one to three runs. Each change's own evidence is below.

## Method

Three series ran on fresh virtual machines with 32 AMD EPYC cores, with one run of each variant, most of them traced. [The patch](spikes/busy-hosts/tracer.patch), which applies to `c46294e1` with [the repairs](spikes/busy-hosts/repairs-on-short-lines.patch), has the tracer, the switches and the last series' plan.
In the first series the host withheld 9 to 13 cores, and five runs of six failed 16 to 60% of their requests. It says only that 20 cores do not carry this load. Every verdict was `ok`.

A *small rig* had five nodes, 40 groups and the lab on three cores, at 10,000 to 15,000 requests a second. Its tails vary threefold with the neighbours, so we went by its counts.

## Copies

We counted the copies of each packet on a lossy link, by what had limited them, and summed the messages that should so be lost. That sum is steadier than a tail.

| Small rig, one figure for each run | Messages lost, thousands | Links whose copies were cut, % |
| --- | --- | --- |
| Before | 32, 41, 11 | 22, 22, 5 |
| The hosts' longest recent turns are subtracted | 10 | 1 |
| The target grows by the hosts' mean delay | 18 | 6 |
| Both, and every packet is worth eight messages | 2.4 | 0 |

The rows after the first also ignored the stale share of a cut link. What ships is the second, with a target that grows by those same turns. That is [H820](bugs/H820-long-turns-stop-the-copies.md).
On 32 cores, links with their copies cut fell from 21% of a healthy run's, on a host that withheld three cores, to under 1%.

- **The kernel's time of arrival was not used.** It would change what every timer of resends means, also for the last release's nodes, and it sees neither the sender's turn nor a relay's. The length of a turn bounds the same wait, on any system.
- **The price is on narrow lines.** In the links' model, at 30 Mbit/s with 30% loss and hosts that wait 2 ms for a core, the write p99 rose from 145 to 191 ms. At 50 Mbit/s it fell from 115 to 94. Hosts whose turns are short lose nothing.
- **More copies for slower hosts were a wrong guess.** They added a third to the packets in the model, gained nothing on wide lines, and cost 10 to 30% on narrow ones. Doubling each packet's worth gave 84 ms on 32 cores, against 130, which is within the noise.

**Relays go first.** A turn now passes on what it relays before it does anything else. That saves a relayed packet one turn, or about 1.5 ms at the whole load. On the small rig, with copies that are never cut, the slowest writes' time
between hosts fell from 84 to 30 ms, in one pair of runs. It was not timed alone on 32 cores.

### Repairs for a busy turn

At the whole load a turn sends about six packets to a peer, each with four copies, and one in a hundred is still lost. Repairs make them one block of the long lines' erasure code, which then waits for nothing.

| | Copies | Repairs |
| --- | --- | --- |
| The model, at 8,000 writes a second: p99; p99.9; packets a write | 29; 36; 8.9 | 23; 25; 6.8 |
| 32 cores: resends a second | 700, 400 | 200, 100 |
| Packets a second, thousands | 233, 230 | 213, 192 |
| The slowest writes' wait on the lossy way, ms | 26, 32 | 7, 13 |
| Worst write p99 | 130, 79 | 148, 77 |
| Processor µs a request | 86, 80 | 88, 82 |

The second figure of each pair has the longer gaps. The columns are from different series. It removes most of what loss still costs, but the worst p99 did not move.
It also failed case 133 of `TestSchedulesOfSickHosts`, where a leader resigned ten seconds after the runs had parted. We did not find out whether that was chance. So it was left out of these runs, and [shipped later](gray-tail.md#repairs-shipped).

## Longer gaps

Fifteen loops that rest as little as they may fill the machine with turns, and any burst then waits in the run queues. The gap of a starved loop is now twice as steep, and may reach a third of the round trip and 8 ms.
[An earlier series](whole-load.md#designs-of-the-loop-that-did-not-win) had hinted at this. Each pair is from one series, and the order within it varied.

| Load | Median | p99 | Worst | Processor µs a request | Threads that wait for a core | Cores withheld |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy: before; now | 24; 29 | 54; 48 | 66; 65 | 86; 79 | 15; 10 | 0.7; 1.0 |
| Gray | 33; 32 | 90; 56 | 130; 79 | 86; 80 | 16; 9 | 0.8; 0.1 |
| Gray, with repairs | 29; 34 | 68; 60 | 148; 77 | 88; 82 | 15; 10 | 0.1; 0.2 |
| The same, as a machine's first two runs | 71; 44 | 410; 96 | 704; 122 | 89; 81 | 24; 14 | 2.3; 1.9 |
| A zone returns | 25; 25 | 124; 83 | 209; 145 | 84; 80 | 14; 9 | 0.5; 0.1 |

**The price is up to 5 ms of the median.** A loop that wakes on time is not affected. Clients that wait for each reply pay for every gap, so a round trip under 8 ms keeps the bound of a quarter.
The runs above had no such exception, but their round trips were all longer. These are changes in the rate of such clients, in alternating pairs on the small rig, while other programs starved its cores.

| In flight | Always a third, % | As shipped, % |
| --- | --- | --- |
| 64, at one group | -10, -19, -21 | -12, -8, -9, +12 |
| 512, at one group | -22, +12, -14 | |
| 2,048, at 40 groups | | -9, -7, +4 |

So the peak of a starved machine may be about 5% lower. It was not measured on 32 cores.

## A returning zone

Nine tenths of the slowest writes' time was spent in their clients, mostly for want of a connection. The cause was processors: five nodes took ten seconds' entries as fast as their windows could grow. That is [H821](bugs/H821-catching-up-crowds-out-requests.md).

| Variant | Worst write p99 | The p99 of all writes was over 100 ms for |
| --- | --- | --- |
| None | 1,638 | 3 s |
| **On starved hosts, spare followers get 1.5 times what clients write** | 302, 209 | 1.5 s |
| And the longer gaps | 145 | 1 s |
| And a machine applies old entries as a chore | 953 | 3 s |
| And only the replay of its own log is a chore; with the longer gaps | 466; 592 | 2.5 s; 3 s |

The run with 302 lacked a floor of 64 KiB on the window, which was added for light loads. The rate follows the writes to *all* of that node's groups. By those of the groups that are still behind, it would fall as each one finished, and the last would take many times the absence.

**Pacing the replay was a wrong guess.** It was worse in three runs of three. We suppose that a node which is still applying must pass all its clients' reads to the leaders, which costs more than the replay does.

## A node that is short of processor time

A cgroup held one node of the small rig, which led a fifth of the groups, to a part of what it had been using. These are single runs at 8,000 requests a second. None failed a request.

| Its share | Write p99 | Worst | Its leads |
| --- | --- | --- | --- |
| 62% | 155 | 296 | stayed |
| 34% | 913 | 1,569 | moved once, after which the p99 was under 30 ms |
| 26% | 751 | 933 | likewise |

So one such node is no cliff while the others make a majority. When they do not, its groups stop, and their requests take the clients' connections from all other groups: [H964](bugs/H964-a-starved-survivor-and-a-dark-zone.md). Nothing new is known of X41, H50 or H70.

## An election timeout of 100 ms

| `full-rate-` | Timeout | Worst write p99 | Longest write | Write p50 | Needless changes of leader |
| --- | --- | --- | --- | --- | --- |
| `silent` | 300 ms | 456 | 569 | 23 | 0 |
| `silent` | 100 ms | 155 | 210, in the first 0.6 s | 31 | 0 |
| `stutter` | 100 ms | 169 | 286 | 31 | 0 |

Each is one run, and the first is from another series. On the small rig, while other programs took its cores, a zone's return at 100 ms changed 30 leaders where 16 were needed. No such run at 300 ms changed more than 16, but none was as crowded.
At 300 ms, 307 of the slowest writes' 363 ms were spent waiting for a leader, so the row's mark of 400 needs shorter support, and nothing in the loop or the links.

## What is left

- **Collections.** A node marks for 1% of the time, and for 7 to 41% of the slowest writes' time in seven traced runs, over 27% in four. Flushes take 6 to 35%, against a usual 7%. But [switching collections off](gray-tail.md) gained nothing.
- **A machine's first run is its worst,** here 260 and 704 ms, and the host withholds most then. We take it that the host has yet to supply the guest's memory. In the traced one, the slowest writes fell in the first three seconds.
- **The median is still turns:** 11 to 14 ms of work and 4 to 7 of gaps, where a write crosses a relay. The floor is 3.5 ms.
- **A cut's first 100 to 300 ms** add up to 10 ms to a run's worst p99.
