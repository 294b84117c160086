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
