# Narrow, lossy lines

*This was a page of the manual until 0.4.0, and is kept as it stood. [Results](../../docs/results.md) has the current figures.*

Holdfast answers loss with extra copies of its packets. On a line with little room, those copies could
cost more than the loss does. This sweep checks that against a control, *plain resends*: the same source
with the [extra copies edited out](../../internal/lab/scenario/controls/plain-resends.yaml).

**The aim** is that Holdfast is at no point worse than plain resends in failures or leader changes, nor
by more than a fifth in p99. **It is missed:** at 13 of 120 points on real processes, and at 8 in the
simulator. Before the present congestion control, it was missed at 77 in the simulator.

Unless they name another commit, the figures are of `da1a2ea` with the eight commits to package `link` from `d093a34` to `ea20cd5`.
To build that, check out the first and run `git cherry-pick d093a34^..ea20cd5`. They are from before [lease reads ceased to be the default](../bugs/Q1-paused-leader-stale-read.md),
and before the fix of [L1](../bugs/L1-line-with-room-taken-for-full.md).

## Run it

```sh
go run ./bench/lines -nodes 5 -room 3 -loss 0.3   # a few points in the simulator, in seconds
go run ./bench/lines -chart lines.svg             # all of them, in about ten minutes on four cores
go run ./bench/lines -real -rate 4000 -seeds 3    # real processes; needs root, eight cores and four hours
go run ./bench/lines -real -transfer -loss 0,0.01 # with a TCP transfer on the same line
```

It prints a verdict for each point, and exits with 1 if any is worse. `-h` says how to spread it over machines.

Each direction between two of the three zones is one line, a millisecond long, that all their nodes share.
For eight seconds every line gets a limited rate, a buffer and random loss. *Room* is that rate as a multiple
of what the busiest line carried before. A packet that is lost has still used the line, so a room of 2 at
50% loss leaves nothing to spare. Five nodes hold one group, and fifteen hold 120.

Each build runs three times at each point. Failures and leader changes go by the worst run, and p99 by the
median. The p99 is that of writes, for the worst group and zone. A point that misses the aim is called
*unclear* if some run of Holdfast meets it against some run of the control, unless Holdfast had failures or
leader changes and the control had none.

| | Met | Unclear | Worse |
| --- | --- | --- | --- |
| Real processes, 5 nodes | 55 | 4 | 1 |
| Real processes, 15 nodes | 29 | 19 | 12 |
| Simulator, 5 nodes | 52 | 7 | 1 |
| Simulator, 15 nodes | 46 | 7 | 7 |
| Simulator, both sizes, at `cab2a05` (the earlier rate control; one run each) | 43 | 0 | 77 |

## Real processes

![Holdfast against plain resends, on real processes](results/lines-real.svg)

Each cluster ran under the [referee](../../bench/referee/README.md) on one eight-core virtual machine, at
4,000 requests a second, with clients that retry for 5 s. No answer was wrong in [720 runs](results/lines-real.csv).

- **Five nodes** failed no request and changed no leader wherever the line had room for plain resends.
  With a room of 5 or more and 30% loss or more, Holdfast's p99 is about half the control's, or less.
- **Fifteen nodes behind 5 ms buffers could still storm.** At a room of 2 and 30% loss, two runs of three failed
  17% and 40% of requests, with about 300 leader changes, and sent 25 times the control's bytes. At 50%
  loss, one run of three had leader changes at each of the rooms 2, 3 and 5. The control had none there.
  Those six points were [run again](results/lines-real-shallow.csv) at `96bfc92`, after [a fix](../congestion.md#lines-far-too-narrow), at three seeds:
  no request failed and no leader changed. Four met the aim for p99, and two were unclear (medians of 265 ms against 190, and 74 against 53).
  At `4d3c61a` again none failed and none changed, but two points were worse in p99 (135 ms against 35, and 189 against 127) and two unclear.
  **The other points, and the charts, are from before that fix.**
- With deeper buffers, its leaders changed only at a room of 1.5 and 50% loss, where the load does not fit.
  There both builds had 90 to 290 changes on fifteen nodes, which is also a miss.
- Eight cores are few for fifteen nodes. The referee fell behind in 39 of those 360 runs, and on a clean line with room,
  where the builds send the same, their p99s still differ by up to two thirds. Small differences there are noise.

**A TCP transfer** (CUBIC) on one of the lines kept at least 71% of the rate that it got beside plain resends,
at all of [30 points](results/lines-transfer.csv) with 0 or 1% loss. The aim is half. No request failed. Holdfast's
p99 was worse than the control's at one of those points, and unclear at four. Only one line carried a transfer, so
Holdfast could go round it.

## The simulator

![Holdfast against plain resends, in the simulator](results/lines-simulated.svg)

The simulator runs the code that ships, with processors that take no time, at 4,000 requests a second on
five nodes and 12,000 on fifteen. Its clients never retry, so every `TRYAGAIN` is a failure. No leader changed
in Holdfast's [360 runs](results/lines-simulated.csv). Every worse point has a room of 2 or less. **It did not show
the storms above,** so a change to the congestion control needs the real sweep too.

This is the same sweep [before](results/lines-before.csv), when six separate limits decided how much to send:

![The earlier rate control against plain resends](results/lines-before.svg)

[The journal](../lines.md) has the model, and what happens when the load does not fit.
