# A shorter path through the gateway

## The problem

Most clients keep one request in flight. The gateway's own code took 13% of the nodes' time in `full-rate`, and left 400 bytes of garbage for each request.
A study's spike, [the lane](spikes/lane.patch), sent simple commands past the session, and cut the cost of a mixed request by a fifth to a quarter. It checked no rights, memory, redirects or deadlines.
The aim was to beat it with the one state machine. **That is missed: the gain is about a third of the lane's.**

## The floor

On one node with 4,000 connections, a request cost about 29 µs on an AMD EPYC (Zen 3).

| Part, in µs | Before | Now | The lane, as a floor |
| --- | --- | --- | --- |
| The kernel: one read, one write, and a share of one `epoll_wait` | 14 | 14 | 12.6 |
| The gateway, the session and preparing the request | 7.5 to 8 | 4.5 to 5.8 | 1.6 |
| Allocations there | 3 | 2 | 2 |
| Their bytes, for `GET` | 412 | 28 | 28 |

No system call could go. The write takes most of the kernel's time, since on loopback it also runs the client's half of TCP.
With warm caches the same code takes 1.6 µs, and took 2.2 (`BenchmarkColdConnections`, with 100 connections). So **the cost is cache misses,** of data and of code, and no function has more than a twentieth of it.

## What was built

The machine was shared, and one build varied by a fifth between runs. So the steps are judged by the gateway's own time over that of its system calls, which varies less. Each row is against the one before it.

| Step | That ratio, before and after | Notes |
| --- | --- | --- |
| Sessions borrow the parser, reuse requests, and look a command up once | 0.53, 0.57 to 0.50, 0.48 | It takes 400 bytes off the garbage, and halves the collector's time. |
| Timers are a heap of numbers, and results wait in one list | to 0.47, 0.52 | No gain in the ratio. The loop no longer touches a connection, or takes the poller's lock for each result. |
| Prefetching the next connection | to 0.39, 0.42 | |
| Rounds of 16 connections, one step at a time for all | to 0.37, 0.35 | The kernel's part fell too, at a peak: from 13.9 and 12.2 µs to 12.0 and 10.3. |
| [The split](splitting.md#the-session) | not timed alone | A connection shrank from 1,904 bytes to 1,120. `Advance` and `WakeAt` pass over what is nil. |
| Each worker has its own spares, in place of `sync.Pool` | 0.60, 0.59 to 0.58, 0.54 | This is the lab's load on three crowded cores, where every ratio is higher. |
| Rings in place of linked lines, and a depot between the workers' spares | 0.36, 0.38, 0.34 to 0.30, 0.36, 0.35 | It saves 0.6 allocations a request. |

On the final build, rounds of one cost 1.05, 1.06, 0.98 and 1.15 times as much in all. Without prefetching that was 0.87, 1.08, 0.99 and 1.14, so there its gain is within the noise.
With 14,000 connections and no kernel, `GET` took 1.8 and 1.8 µs with it, 2.3 and 3.4 without, and 2.9 and 3.7 in the old build.

A client that names go-redis, redis-py or ioredis also allocated a map for every command, to count its slots. The first slot now needs none. That was not timed.

### What may be used again

A request goes back to the spares only if nothing but the outbox and a queue ever pointed to it, and it is in no queue. One that was answered for being late is still in its batch, and the loop still has
its expiry, so the collector gets that one. A body is never reused, since a replica may run a read after another attempt has answered it. Two mutants remove these rules, and `reuse_test.go` catches both.

## All together

These are without the last step. Each pair ran at the same moment on three cores, and the lane was timed in the same way against its own base.

| Share of the cost | This work | The lane |
| --- | --- | --- |
| One group of five nodes, mixed | 0.96, 0.94, 0.91 | 0.75, 0.88, 0.75 |
| One node, 4,000 connections | 0.97, 0.91, 0.91 | 0.79, 0.70, 0.73 |

`full-rate` ran for 15 s on 32 EPYC cores, with the two builds in turn, while `perf` sampled them. The host withheld the most time from the first run, in which 2% of the writes failed.

| | Before | After |
| --- | --- | --- |
| The gateway's own share of the nodes' time, % | 13.1, 13.2, 12.6 | 9.9, 9.3, 9.6 |
| CPU, µs a request | 102, 95, 96 | 94, 93, 95 |
| Median write, ms | 419, 38, 34 | 40, 30, 33 |
| Worst write p99, ms | failed, 244, 205 | 249, 200, 290 |

So **the tail did not move.**

## What gained nothing, or was not built

- **A `Kind` in each request.** Asking a request's body for its name took 0.03 µs. The repeated work was in the session, which looked a command under `ONCE` up five times.
- **One queue for a session's eleven deadlines.** A plain connection now has two, and the others are behind nil pointers. The poller's heap is the one queue. Leaving stopped timers in it would wake a quiet node for nothing.
- **Starting a helper only for more connections than the last pass visited.** It cost 1.02, 0.96 and 0.98 of the base, as against 1.01, 0.93 and 0.99 without.
- **Rounds of 64** cost 0.93, 0.98, 0.97 and 1.08 of those of 16, and one could outlast a pass.
- **Entering delayed acknowledgement again after a slow reply.** A reply that takes over 40 ms makes Linux acknowledge the next request with a packet of its own. That is a cost of overload, and a socket option would only move it to a timer while that lasts.

## Wrong guesses

- We expected the allocations and the scan of timers to matter most. They were about a fifth.
- Spares that belong to a worker ran dry. The lead mostly reads, and helpers mostly answer, so one allocated what the others dropped.
- We expected rounds to hide the cost of cold code. They do so only when a pass has many connections, and at 2,400 requests a second for each node it has a few.

## What is left

The lane touches about four cache lines for a request. A session touches some thirty, twice, and runs over a hundred small functions. A request is still copied into a batch, a call and the origin's record.
The next gains would come from merging those, and from keeping a connection on one core.
