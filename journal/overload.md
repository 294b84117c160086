# Overload, and the three failures with their controls

All runs had 12 cores of a 32-core virtual machine, shared with other work that left it 10 to 65% idle.
The same closed loop measured a capacity of anything from 37,000 to 67,000 requests a second, so compare
within a run and distrust small differences between runs. Each figure is from one run.

## The scenarios

`holdfast lab run NAME`, and again with `--control`. Every history checked out, the controls' too.

| Scenario | Holdfast | Its control |
| --- | --- | --- |
| `election-storm`, 5 minutes, two runs | no leader or term changed; no request failed; worst write p99 39 and 32 ms | 86 leader changes in 30 s, up to 4 in a group |
| `collision-delay` | no change; write p99 249 ms; no request failed | no leader for 14.8 s; the term grew by 64; half the requests failed |
| `collision-overload` | no change; 550 MB | 14 changes; the term grew by 79; goodput fell to nothing and stayed there; 1,263 MB |
| `overload`, five runs | no change; 95, 96, 121, 98 and 90% of capacity in the surge; at most 522 MB; 260,000 to 410,000 `TRYAGAIN` | 1 change; 43%, and falling to nothing after the surge had ended; 878 MB |
| `retry-amplification --rate 25000` | 8 elections for the 8 groups that lost their leader; no request failed; every mark met | not run |
| `retry-at-once --rate 25000` | the same | not run |
| `retry-amplification --rate 50000` | 8 elections; no request failed; **missed** the goodput mark | 86 changes; 30,000 `TRYAGAIN`, 1,176 `UNKNOWN` |
| `retry-at-once --rate 50000` | the same | 32 changes; 25,000 `TRYAGAIN`, 226 `UNKNOWN` |

What these do not show:

- Both retry scenarios were later run at their own rate on 32 cores: [results](earlier-results.md#a-later-commit).
- **The retry scenarios' own rate, 100,000 a second, does not fit 12 cores.** Tried once, the cluster gave
  about 70,000 and the generator ran 5 s late. There were still just 8 elections.
- At 50,000, nodes and lab took 10 of the 12 cores. Single quarter seconds fell to 89 to 94% of the offered
  load, as often before the kill as after it, and the mark allows none under 95%. In an earlier run at
  that rate, with the lab itself up to 1.3 s late, a healthy node went unheard for 431 ms and lost four leads.
- The retry controls show needless elections and errors, but no collapse. Plain timers fire on so busy a
  machine with or without a kill.
- "Capacity" is what 2,048 requests in flight achieve. Against the best single second of the same run,
  the surge's mean was 76 to 87%.
- Most of the excess waits inside the clients, for a free connection. Of the attempts that reached for a
  node and failed, 46 to 87% got `TRYAGAIN`; the rest timed out, connecting or waiting.
- With writes alone, `collision-overload` keeps its leader but only 56% of its capacity. Followers apply
  every write too, so no node has the time even to refuse 6,600 connections twice a second.

The plain timers are the Raft paper's: 150 to 300 ms, with each heartbeat sent when the last is answered.

## Where the queue was

The first version shed requests when the leader's state machine was 150 ms behind. In `overload` that gave
anything from 118% of capacity to 6% and two elections, by how busy the machine was. We logged, twice a
second, the loop's longest turn and the time that a byte took through a pipe and Go's poller.

| Seen on the one-core leader | Why |
| --- | --- |
| The pipe took 200 to 540 ms while the state machine was under 120 ms behind | A busy Go process takes 128 ready sockets from the kernel every 10 ms. Its clients timed out before it had read them |
| 2 to 6 turns in half a second, one of 406 ms; then an election | Timeouts became 10,000 new goroutines in half a second, and a preempted loop goes to the back of the run queue |
| 14,000 of its own clients' requests a second took a quarter of the core or more | That is the read and the write, so a refusal costs as much. Refusing another node's request costs little |

## What we tried

Runs of 15 to 18 s; the share is of that run's capacity.

| Design | Surge goodput | Timeouts | Elections |
| --- | --- | --- | --- |
| Shed at 150 ms, two runs | 118%, 6% | 25,000, 418,000 | 0, 2 |
| That, and when the pipe is late, find the ready sockets with `poll`; two runs | 94%, 72% | 44,000 in each | 0 |
| No `poll`; shed others' requests at 40 ms and our own at 250; hold refusals for 200 ms | 72% | 40,000 | 0 |
| `poll`; shed at 75 and 250 ms; hold refusals | 87% | 30,000 | 0 |
| That, with readers in a line, let through 200, 512 or 1,500 at a time | 91%, 101%, 96% | 38,000, 38,000, 25,000 | 0 |

The last ships ([backlog.go](../internal/gateway/backlog.go), [admission.go](../internal/admission/backlog.go)),
with a batch that is sized to take 40 ms, since a reader's cost varies many times over. We did not build a limit
on requests in flight that adapts to latency: it would take slow links and elections for overload, and it
could not see a request that has not been read. A probe costs about 190 µs, so it runs at most every
40 ms, and only on a node with over 128 connections.

Two mistakes on the way:

- The line was first opened by the probe's goroutine, which can itself be queued behind every reader. Now
  readers see for themselves that the probe is overdue.
- With all that, `collision-overload` fell to 27% of capacity and stayed down after the surge: clients that
  timed out called again, and accepting them took the time that would have served them. Making the
  accepting goroutine wait in the same line gave 71% in a short run and 56% in a full one, with timeouts down
  from 330,000 to 66,000. The price is that a new client may be unable to connect to such a node.

## Large reads

Under the race detector, sixteen clients reading a 1 MiB value had an ordinary `INCR` shed. Now the state
machine gives back any read of a key whose last reply was large, and the leader runs those one at a time
(in `large.go`, which has since been removed).

The test then failed another way, six times in six: the attacked node lost its lead. We first blamed the
run queue, but a scheduler trace showed it short. Stack samples found the loop receiving large replies from
another leader. The link allows 16 MiB in flight and takes a delay over 100 ms for the path's own, so
heartbeats sat in the socket for a second, and the origin's resends asked for more. Now a large read waits
while its origin has 3 MiB unacknowledged, and a resend takes the place of the copy that waits. The test is
unchanged. Its two-processor half later lost a leader once more under the race detector, just after probes
had been made rarer, to one for every 64 reads. We undid that and it passed three times in three, but on a
quieter machine, so the cause is not proven. Large *writes* to a follower that is short of processor time are not paced in this way.

## A lone bulk load was refused

Under the race detector, `TestStockClients` had some of the 2,000 `SET`s of one `redis-cli --pipe` answered
`TRYAGAIN overloaded`. We suspected one slow step, and timed every job of every state machine. There was none:
on all six nodes, 20 to 60 writes commonly took 50 to 150 ms, and up to 226. The cluster shares four cores and
manages about 2,000 writes a second, so the connection's own 256 calls in flight are over 100 ms of work. Two
or three such jobs in a row pass the 250 ms at which a leader sheds.

| Option | Verdict |
| --- | --- |
| Fewer calls in flight, fixed or adapting to latency | Not built: on slow links a pipeline would need more rounds than fit in 3 s |
| Submit every shed request again | Not built: under real overload, ordinary clients would wait 2 s for a refusal |
| Submit again only on a connection that had over 256 commands unanswered in the last 2 s | Ships ([pipeline.go](../internal/gateway/session/pipeline.go)) |

A shed request was certainly not applied, and its origin has held it for 200 ms, which is the pause. It keeps its
place in its slot, and among the 256. Nothing changes until something is shed, nor for shorter pipelines.

On four cores the test failed 5 runs of 12 before, and none of 24 after; on three cores, none of 6 after. The
test is unchanged. We did not run the overload scenarios again. A command that cannot start within 2 s of being
read is still refused, and the node reads 4,096 ahead, so a long load on a cluster that manages under about 2,000
a second will still meet `TRYAGAIN`.
