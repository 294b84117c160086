# A request's deadline

## The problem

Every request is promised an answer within 3 s. The origin gave up 2.85 s after its loop took the call, and the gateway 2.9 s after it read the command.
So a request that could not be served left 100 to 150 ms for every stall of the machine. Beside other work, answers took up to 2.96 s, and 3.06 s under the race detector.

There were also two clocks. A write that had waited in the gateway got a fresh 2.85 s in the core, so it could be answered `UNKNOWN`, and be sent for the first time afterwards.

The obvious cure collides with promise 5. On links of 290 ms each way a failover takes up to 2.8 s ([late falls](late-falls.md)), and the write must commit.

## Options

| Option | Verdict |
| --- | --- |
| 2.5 s for every request | It breaks promise 5. In a sample of 4,705 simulated graphs and failovers, 38 writes on slow links were served after 2.5 s. |
| 2.5 s only while the group has no leader | It was not built here. A request that waits for a leader with a stuck disk, or at a node outside the group, would keep the old slack. |
| **2.5 s plus the widest round trip, up to 2.85 s** | Chosen. It is one line, and the guard already measures that round trip to time elections. |

An election timeout above 300 ms adds its excess too, since it lengthens a failover as a slow link does.

A call now carries the time at which its command was read. The deadline, the wait for the window and the time for which a shed write is retried all count from then.
The 200 ms for which a refusal is held still count from the submission. The gateway submits a shed bulk load again only if the refusal did not come at once, so
dating that hold too would refuse such loads early. A batch is dated by its newest command, or a write that joined it late would lose most of its time.

## What it gains and costs

On fast links the slack grows from 150 ms to 500 ms. From a round trip of 350 ms on it is unchanged, because there the time is needed.

The writes that promise 5 covers keep ample time. In 2,500 gray networks and 343 random schedules none failed. Of the 62,762 whose deadline was under 2.6 s the slowest took 1.2 s,
and no write on any links came within 0.8 s of its deadline. Only `TestSlowestFailover` and the staged falls of L7 come closer, and their links give them the full 2.85 s.

A request on fast links that would have been served between 2.5 and 2.85 s now fails. That sample had 21 such writes, none of which promise 5 covered.
A command that starts at the last moment, 2 s after it was read, has 0.5 s and not 0.9 s.

The gateway keeps its own timer, at 2.9 s or [sooner on a starved node](bugs/P8-starved-node-answers-late.md). It answers when the loop is late, and for the older commands of a batch.

## On real processes

Six schedules of the promise check passed on two cores. The longest answers took 2.63 and 2.64 s in `sample-failures` and `disks`, and 2.79, 2.89 and 2.91 s in `stranded`, `failover` and `random`. `narrow` had none over 0.2 s.

In two random schedules, 154 of the 255 answers over 2.45 s came after 2.7 s, nearly all while some link took 800 ms or more. Of those 31 were served, and every write that failed had an attempt open.
So giving up early on a write with no attempt open would have gained nothing there, and giving up early on all of them would lose requests that can be served. Those keep only about 120 ms of slack, since the origin looks once a heartbeat.
