# The gray tail is not the collector's

2027-01-10. [Earlier traces](busy-hosts.md#what-is-left) found a node marking during 7 to 41% of the slowest writes' time, so we set out to make collections rarer or shorter. We first switched them off, to learn how much that could gain.
**It gained nothing that shows, so the heap is unchanged. The target of 50 ms is still missed in `full-rate-gray`.**

## No collections at all

These are runs of `full-rate-gray` at `ed4e8054`, in this order, on one virtual machine with 32 AMD EPYC cores. Times are in ms. *Repairs* is [the erasure code for a busy turn](busy-hosts.md#repairs-for-a-busy-turn).
Before the first run we touched 64 GB of the machine's memory, so that its host had supplied it. The lab was this commit's, and not 0.4.0's. Every verdict was `ok`.

| Nodes collect | Lossy links use | Write p50 | p99 | Worst p99 | Processor µs a request | Cores withheld |
| --- | --- | --- | --- | --- | --- | --- |
| Yes | Copies | 36 | 65 | 83 | 83 | 0.3 |
| No | Copies | 35 | 66 | 92 | 81 | 0.5 |
| No | Repairs | 33 | 56 | 68 | 79 | 0.3 |
| Yes | Copies | 28 | 49 | 65 | 79 | 0 |
| No | Copies | 26 | 45 | 66 | 79 | 0 |
| Yes | Repairs | 29 | 50 | 60 | 80 | 0 |
| No, nor does the lab | Repairs | 30 | 56 | 71 | 82 | 0.1 |

A heap that is never collected takes 300 page faults a second on the loop, against 80, so this is not a perfect bound. It is what any larger heap would pay too.

**The wrong guess came from the quantile.** The tracer explains the slowest 0.2% by default, and collections crowd there. In the slowest 1% they were 6 and 13% of the time. A node collected about five times in a run. It marked for 28 to 34 ms,
its assists took 1 ms, and each stop of the world took under 1 ms on average, and 6 at most.

**The lab's clients add little.** They were 1 to 2% of the slowest writes' time. But the lab takes 8.4 of the 23.5 busy cores, and its proxy's waits are counted below with the relay's.

## What the tail is

The worst p99 is only about twice the median. Its writes go between the two zones that are cut apart, so they cross a relay both ways. These are the slowest 1% of the four runs whose nodes were traced.

| Where the write waits, ms | Copies | Repairs |
| --- | --- | --- |
| A turn that is working | 15.6, 15.0 | 19.3, 17.6 |
| Gaps between turns | 8.3, 8.2 | 10.1, 8.2 |
| The relayed way with loss, beyond the line's delay | 11.2, 10.4 | 6.1, 6.1 |
| The relayed way back | 4.5, 4.9 | 5.1, 4.5 |
| Packets a second, thousands | 236, 240 | 194, 201 |
| Resends a second | 400, 500 | 100, 100 |

The fault's first second adds up to 10 ms to the worst p99.

## Repairs: shipped

They take 5 ms off the slowest writes' lossy way, a sixth off the packets, and three quarters off the resends. [The earlier series and the links' model](busy-hosts.md#repairs-for-a-busy-turn) agree on each.
**A gain in the worst p99 is not shown:** it was 60 to 71 with them and 65 to 92 without, and the seconds below favour them in two runs of three. A request costs about 1 to 2% more while a link loses packets, and the turns are longer.

The simulator's screen passes with them, and so does case 133 of `TestSchedulesOfSickHosts`, which had failed on an older base. That earlier failure was never explained.

## Work between turns: not shipped

Runs differ by more than these changes could gain. So [this patch](spikes/gray-tail/variants.patch) has all nodes change their variant each second, in a shuffled order, and judges each write by the second in which it fell due. It goes on top of [the tracer](spikes/busy-hosts/tracer.patch).
A first series gave nothing, since its host withheld up to 19 cores and many requests failed. In the second, three gray runs took 75 s each, and a healthy one 36 s. The host withheld 0.3 to 0.7 cores.

Cells are the write p50, and the median of the seconds' p99. Each rests on 7 to 12 seconds. Every row but the second has repairs.

| Variant | Gray | Gray | Gray | Healthy |
| --- | --- | --- | --- | --- |
| None | 52; 90 | 39; 65 | 50; 105 | 23.7; 35.2 |
| Copies in place of repairs | 59; 161 | 48; 81 | 46; 80 | |
| A relay also passes packets on when its turn ends | 56; 114 | 44; 90 | 49; 85 | |
| And wakes for them during its gap | 57; 111 | 52; 92 | 50; 94 | |
| The machines' results are answered when a sync ends | 49; 82 | 46; 76 | 46; 93 | 23.6; 36.5 |
| A short turn then also sends the acknowledgements | 54; 101 | 39; 79 | 39; 76 | 21.4; 33.3 |
| That turn, and the waking relay | 73; 177 | 55; 107 | 68; 143 | |

**The gray runs were near overload:** their worst p99 was 238, 244 and 219, against 40 in the healthy run. A second's backlog then spills into the next variant, so these columns rank only large effects.
We did not separate how much of that was the host, the longer runs, or the bad variants.

- **Relaying sooner was a wrong guess.** We suppose that the wake-ups and smaller batches cost a full machine more than the wait that they save.
- **The short turn gains 2 ms** in the one healthy run, and nothing clear in the gray ones. That is too little evidence for a second kind of turn.
- **Not tried: moving the leads to the zone that reaches both others.** It would end the relaying, and the median group and zone had a p99 of 42 ms where the worst had 64. But five nodes would lead every group, and a leader with a sound majority does not hand over.
