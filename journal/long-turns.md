# Long turns under a flood of large values

2027-01-05. Current.

## The problem

`TestManyClientsOfLargeValues` had been left out under the race detector since `71f9381`. Restored, it failed there: followers did not hear
the flooded node for 400 ms and elected others, and small writes failed. Heartbeats leave at the end of a turn of the node's loop, so a
long turn silences the node.

A temporary patch timed the parts of every turn. We also took Go's CPU profile and execution trace, and `perf`.

**We suspected the collector and the scheduler, and it was neither.** In a trace of 7.5 s the loop hardly ever blocked. It was
working: one turn took 479 ms, of which 473 went on submitting 13 calls. The loop copies a large write two to five times, and
under the detector each new megabyte costs tens of milliseconds in a virtual machine. Over half of the busy time was page faults, most of them on the
detector's shadow memory. So the detector only magnifies the defect, which is that **a turn was bounded in calls, and not in bytes**. Without the
detector, turns spent up to 95 ms on submitting.

## Four causes, each found once the last was gone

Each figure is the worst of a few runs under the detector.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A turn took every waiting call, and sent every large request that the window had room for | It takes 1 MiB of calls (`node/inbox.go`), and sends 1 MiB of large requests (`core/window.go`). The next turn follows at once | Longest turn 479 ms | 169 ms |
| The window of 12 MiB was over two seconds of work, and small writes waited behind it | The window is 3 to 12 MiB. It shrinks when a large request takes over 500 ms and two round trips, and grows when one that it held back is prompt | Longest small write 2.8 s | 1.2 s |
| A leader searched its whole queue of costly reads, up to 4,096, for a duplicate of each new one | It keeps a set of them (`core/costly.go`) | Up to 221 ms of one turn | Up to 92 ms |
| A small write that was shed was tried again behind large writes, but not behind large reads | It is also tried again while reads wait for memory, and for a second after a large read is shed | One small write failed in 3 of 14 floods of pipelined reads | None in 47 |

## Options

| Option | Why not |
| --- | --- |
| Only the bound on calls | The two cases of writes passed once, but a small write took 1.9 s of its 3 s |
| The bound on calls and the moving window, with no bound on what a turn sends | Requests that the window had held back left together, in turns of up to 294 ms |
| A smaller fixed window | On slow links the window is all that a node can write in a round trip |
| Send heartbeats from another goroutine | A node whose loop had hung would keep its groups |
| End a turn by the clock | The core has no clock within a turn, so the simulator could not run the rule |
| Fewer copies | Worth doing, but twelve requests at once would still make a turn twelve times as long as one |

## Results

Three nodes and the clients shared ten cores of a busy machine under the detector, and six without it.

| | Before | After |
| --- | --- | --- |
| Under the detector | 0 of 3 runs passed (two ran only some cases) | 6 of 7 whole runs passed |
| Without it | 2 of 2 | 2 of 2 |
| Large writes done in 8 s, without it | 942 to 1,257 | 914 to 1,252 |
| The longest turn of each run, without it | 72 and 98 ms | 65 and 65 ms |

Four more whole runs under the detector, on sixteen cores, all passed. Their longest turn took 254 ms, nearly all of it on receiving.

**The one failure is not explained.** In the case of slow readers, the flooded node was silent for about half a second. That run did not have its turns
timed, and `test/heavy` and a build were running on other cores. We then ran that case 33 times with the timing, to catch it again. None
failed, and the longest turn took 210 ms.

## What remains

One write of 1 MiB still holds a leader's loop for up to 150 ms under the detector. A turn also reads 2,048 packets, and answers every request whose time has come, however many there are.
