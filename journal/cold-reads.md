# Cold reads

## The problem

A group's state machine made its disk reads one at a time, and every request of the group waited behind them. At 1 ms a read, a study of `3f89889` with 5 GB replicas found a peak of 1,580 requests a second
with half of them cold, a restart of 65 s, a follower that never caught up under load, and a p99 of 388 ms while cold keys expired. The roofline of that design is 1,000 misses a second.
With 128 reads in flight it is 128,000, and the processors are the limit long before.

## How to know what a request will read

| Option | Verdict |
| --- | --- |
| List the keys from the arguments, and fetch those of the next jobs together | The study's spike: 7,400 a second. Hot requests still wait for each batch. It knows nothing of a tree's pages, a script's keys or a request ID. |
| Answer cold reads on other goroutines, from a Pebble snapshot | Wrong: a snapshot lacks up to 500 ms of applied writes. |
| Run the request on the state machine, stop at each miss, fetch that key, and start again | Exact, but a tree takes a round for each level, and a script of n cold keys takes n² work on the one goroutine that is the limit. Not built. |
| **Rehearse** the whole request on a pool's goroutine, and throw the result away | Chosen. It needs no code for any command, and no state but the time. |

A rehearsal may read stale or torn data, so it may fetch the wrong page. That costs one ordinary wait later, and never an answer. It recovers from a panic for the same reason.

## Reads

A read first runs from memory alone (`kv.TryRead`). On a miss the executor gives it back to the core, which parks it, has it rehearsed, and queues it again. The core holds it, and not the machine, so that the simulator runs
the same code, and so that a read is dropped when its leader's term ends. It was cleared before it missed, and any later state of that leader is as good. A connection has one call in flight for each slot, so its order holds.

- A read is parked once. The second time it may wait for the disk, so a read that memory cannot hold still ends.
- Pebble cannot say whether a scan would wait. Scans and costly reads are parked only while the disk is slow, since parking doubles their work.
- Reads that are alike share a fetch. Otherwise clients who retry one stuck read would take all 128 lanes.
- A fetch that is stuck for a second passes on the lead of its own group. The disk counts as stalled only if every lane is stuck. A stuck read that a *write* needs still stalls the state machine, and marks the whole disk.

## Writes, replays and sweeps

An entry must be applied in order, so a write cannot be parked. Each replica rehearses it when it is appended, which overlaps the sync and the round trip. Entries that were in the log at the start are rehearsed a megabyte at a time.
They have 64 goroutines of their own, so that a flood of cold reads cannot hold up the group through them.

Rehearsing every write would double the work of the main job. So each read that waits earns its group credit worth four times the wait, and rehearsals spend it. With all data in memory there is none.

The next three sweeps are rehearsed from a second before they are due, and a sweep that still meets a slow read fetches the rest of its keys side by side. The older read-ahead of wide requests began after 64 slow reads, because
its count included compactions. It now counts only its own, and begins after one.

`Executor.TryStep` uses the same misses to run writes on the node's loop. It undoes the one request that missed, restores the meter, and the machine's goroutine goes on from there, in the middle of the entry.

## Trims

A removal by range left its pages to later writes, so an idle key kept them for ever. A queue of such keys would have needed new state, and care in `RENAME` and `COPY`. Instead the record has a bit, and an expiry entry that is due at once.
Each visit of the sweep does half a millisecond of reclaiming, and takes no new version, so `WATCH` does not see it. Trees are of level 4, so no older log changes its meaning.

## The lab

The lab plays the page cache itself, as a table of page numbers, and holds the thread in a system call for a read that misses it. Control groups would be truer, but need root and Linux. The node's caches get a quarter of `memory-mb`
and the page cache half. Nothing stops the process from taking more than the last quarter. The disk takes any number of reads at once, and every start finds the page cache empty.

The stock goes through the usual checker: its first value stands for "absent", and a key that is really absent is garbage. It is stored before the limits begin. With a cache of 8 MiB, storing 140,000 keys did not end in 70 s.

## Figures

`bench/cold.sh` ran one group of three replicas, each four times its node's memory, with reads of 1 ms and the files in memory. The machine had 32 cores. At 0.54 GB each experiment had eight or ten of them, beside the others, and at 5.4 GB all.
Every history was linearizable. **Each figure is from one run.** The old program was not run again: its column is the earlier study's, on three cores with another tool, so it is no fair comparison. The new figures include the store's rows, whose gain was not measured apart.

| | Aim | `3f89889`, 5 GB | 0.54 GB | 5.4 GB |
| --- | --- | --- | --- | --- |
| Peak with half the requests cold, a second | 20,000 | 1,580 | 18,300 | 28,000 |
| Hot reads' p99 with a tenth cold, against the usual | 1.5 times | 11 against 4.8 ms | 4.6 against 4.0 ms | not measured |
| Peak of new keys, a second | 20,000 | 850 | 10,600, with its eight cores full | not measured |
| Ready after a power cut, under 4,000 writes a second | 10 s | 65 s | 5.3 s; a shorter run ended after 5.4 s, not yet ready | not measured |
| A follower catches up, under 2,000 writes a second | does | did not | in 1 s after 6 s away; **not within 8 s after 15 s away** | not measured |
| Hot reads' p99 while cold keys expire, against the usual | twice | 388 against 7 ms | 14.3 against 12.8 ms | not measured |

- **A wrong guess:** that rehearsing three sweeps ahead was enough. Sweeps came faster than their keys were fetched, and the p99 was 82 ms against 4.8. A leader now puts off a sweep while its rehearsal runs on a slow disk, for a second at most.
  The run after that was on a busier host, as its usual p99 shows, so it does not prove the factor of two on a quiet one. How much slower the keys are now freed was not measured.
- Why the follower was slow after the longer absence is not known. That run was on the busy host too, and the follower was level once the load had ended.
- With three nodes and the load on two contended cores, the peak was 4,700, and neither the follower nor the restart was level before a run of 10 s ended.
- Four experiments at 5.4 GB, side by side, did not finish in 300 s. Storing the stock alone takes 146 s. Nothing here is extrapolated to 2 TB, and the cost to data that fits in memory was not timed.
- The measurements took about 7 core-hours.

Later figures are in [two sizes](two-sizes.md).

## What is left

- [S11](bugs/S11-deleted-fields-hold-a-group.md) has since been fixed for reads.
- A hot read still waits behind a committed write whose fetch has not ended. For writes of many keys, see [cold writes](cold-writes.md).
- A read that blocks holds one of Go's processors until the runtime takes it back. One node on two cores served 10,100 a second with `GOMAXPROCS=32`, against 8,600 and 9,300. On Linux it now [gives that up](blocking-reads.md).
