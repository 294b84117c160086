# H70. On crowded hosts, the tail may be longer than the last release's

**State:** not reproduced. It was staged on one machine, and not run again on 600 nodes.

**How it showed.** [Six hundred nodes](../six-hundred-nodes.md#the-alternating-runs-crowded-again) ran on virtual machines whose hosts withheld a quarter of their time. The worst write p99 was 392, 1,826 and 689 ms, against 874, 466 and 249 for `3f89889`.
No request failed in those runs, no leader changed, and no answer was wrong.

**Suspects.** Two things that the release lacks act on a starved host: a node steers its clients away, which 191 log lines showed in an earlier run, and it leaves longer gaps between turns and packets.

**The search.** [Nodes were paused](../surges.md#paused-nodes) for a quarter of their time, evenly and unevenly. In twelve pairs of runs, the worst write p99 was 0.68 to 1.30 of the release's, with a median of 0.92. Turning off a suspect gained nothing beyond the noise.
The likeliest cause is now the senders, of which at least one lost three of its eight cores in every run. That is not proved.

**What the search leaves out.** It paused whole processes, where a host withholds single cores, the kernel's work included. It had 20 nodes at most, and no pause was over 100 ms. Its nodes had processors to spare between pauses. Its senders were never starved.
No run's worst p99 was over 316 ms, so it did not show the waits of seconds with either build.

**Test.** None is marked. `LANES=4 RELEASE=PROGRAM journal/spikes/surges/series.py {even,uneven,busy}:{release,new}:{1,2,3}` repeats the comparison.
