# The gateway's pure session

## The problem

One type, `connection`, had 103 methods in 16 files, and mixed the protocol with a lock, timers and goroutines. That had three costs.

- The simulator could not run it, and built batches and transactions by itself. So no fault schedule ever ran the gateway's deadlines or its watched `EXEC`, and the imitation
  did things that no client can, such as carrying a watch to another node.
- A poller could not drive it. The reader slept in six places: for memory inside the parser, inside a transaction and before a large read; for room between commands; after a wrong password; and for a turn to parse.
  `WATCH`, a watched `EXEC`, `SCAN`, `DBSIZE` and `FLUSHALL` each took a goroutine.
- Blocking reads and publish/subscribe would have added more of both.

## What was built

`gateway/session` has no socket, clock, lock or goroutine, and `test/layout` holds it to that. It is three layers, each of which sees only those below: `Session` (68 methods), `pipeline` (26) and `outbox` (18).
The `connection` that drives it has 31 methods in 5 files. The total is larger than before, since a wait now has a beginning and an end where it was one call.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How do calls leave? | Through a `Host`, as the core's work leaves through its `World`. | A returned list. The session must later withdraw or abandon a call, so it needs a handle from the driver anyway. |
| Who owns the budgets? | The gateway. The session sees two `Account`s. | Moving them in. They are shared between threads, so they need atomics and a lock. |
| How does it wait? | It *pauses*. A command that pauses has changed nothing, and is run again, with the memory that was granted meanwhile. The parser repeats its step after `ErrWait`. | A continuation for each wait, which allocates for every queued command of a transaction. A coroutine, which is a goroutine's stack again. |
| How does a command make several calls? | A `task` passes a function to `ask`, which runs when the result comes. | A state machine for each, which is longer and says the same. |
| Who gives it results? | The node's loop pushes each on a list without a lock, and a sender passes it on. | The loop itself, as before. One lock now covers parsing, which can take milliseconds, and the loop must not wait for that. |

Only the chosen ways were built. A sender that finds the lock taken leaves its pool before it waits, so that no other client is held up.

Behaviour changed in three small ways. Memory for an argument is set aside at its first byte, and no longer at its length. A command's latency is counted until a sender takes its result, and no longer until the loop has it.
A connection that is told to stop runs no further command, where it ran one more of the input in hand.

## What it costs

All figures are from two pinned cores of a machine whose load was about 50, so single runs differ by a third. Old and new ran alternately.

`BenchmarkLoneRequests` includes its clients, and two thirds of it is system calls, which did not change. Their share of the profile is far steadier than the time, so the cost below is total samples over theirs.

| | Cost against the old | Bytes and allocations a request |
| --- | --- | --- |
| Before | 1 | 636, 8 |
| The split alone (3 pairs) | 1.05 | 695, 8 |
| With the batch reused, small holdings not counted against the budget, and one reading of the clock less (4 pairs) | 1.03 | 527, 6 |

The three were measured only together, and the last row also has the check for scripts, which came in between. What is left is about 0.6 µs, spread thinly: calls through interfaces, and more cache lines that two cores touch.
The node's loop spends a third less on each result (0.58 µs before, 0.37 after). Reusing the `node.Call` too might save half of that. It was not tried, because a call that the node touched after its end would give one client another's reply.

On one real node, redis-benchmark with 50 connections gave these microseconds of the server's processor time a request: the median of seven runs, and their range.

| Load | Before | After |
| --- | --- | --- |
| `SET` | 49.2 (43.3 to 66.8) | 46.9 (39.4 to 66.3) |
| `GET` | 23.8 (21.5 to 27.5) | 22.8 (17.3 to 25.5) |
| `SET`, pipelines of 16 | 13.9 (11.8 to 15.3) | 12.6 (10.5 to 14.7) |
| `GET`, pipelines of 16 | 4.8 (4.3 to 5.9) | 5.7 (4.2 to 6.1) |
| `INCR` of one key, pipelines of 16 | 6.0 (5.4 to 7.2) | 5.7 (5.4 to 6.3) |

No difference there is outside the noise. It should be measured again on a quiet machine.

The move broke the lab's control `no-holding`, which edits the source by its path. Its edit now follows the code, and still removes the delay of refusals. Whether the two `retry-` controls still miss their marks at full size
was not measured. At five nodes, 1,000 clients and 4,000 requests a second on two busy cores, both missed the 2 s for recovery (2.75 and 3.5 s), but so did the real program (2.25 s in both), so that shows nothing. Every answer was right.

## In the simulator

Every call of the simulator is now bytes on a connection with a real session (`sim/connection.go`). Core's scripts printed the same as before, and the schedules found no fault in the session.
A session answers after 2.9 s whatever the core does, which would hide a core that never answers, so the three seconds are checked for the core's calls too.

It does not yet reach all of the session:

- Memory is unlimited and there are no passwords, so a session never pauses. No client names a library, so refusals are not reworded and no watch is noted.
- A connection has one operation in flight, within one slot. `SCAN`, `DBSIZE` and `FLUSHALL` see one group as the whole cluster.
- After `OOM` a session goes on with a pipeline's reads and deletions. The clients' models know only whole operations, so they hang up first.

Two mistakes cost time. The driver copied the core's `Origin` by value, which an invariant caught at once. And it turned the session's next time into true time through the clock's rate, which is zero in
`read_frozen_clock`, so the timer fired for ever at one instant. It now waits for the difference, and looks again.

## For what comes next

**A poller** needs nothing new of the session: `session_test.go` drives one from a single goroutine. It stops reading a socket while `Paused`, and must keep the input until `NeedsInput`, so it copies what is left of a shared buffer.
`HasMore` is where it turns to other clients. `WakeAt` goes in one heap, `Output.Delay` is a timer, and an account's `onGrant` already only schedules. The session's lock, `parsingTurn` and `backlog.go` can then go.

**A blocking read** is a task that asks, finds nothing, and does not finish until its key changes or its time ends. Later commands already wait behind a task, as they do in Redis, and `WakeAt` takes one more time.
What is missing is an exemption from the deadlines: `failOverdue` and `mayStart` count from `arrived`, for it and for those behind it.

**A pushed message** is a request that is enqueued and answered at once, as `Session.reply` does. It then keeps its order, is charged to the replies, and is converted for the connection's protocol.
The driver needs a second list beside `results` for them, and a rule for a subscriber that does not read.
