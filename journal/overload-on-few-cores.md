# Overload on few cores

## The problem

On two cores the lab's `overload` changed its leader three or four times, where `3f89889` had changed none. [Earlier runs](leaders-on-saturated-cores.md) had put such changes down to
handovers for `poor-paths` ([H40](bugs/H40-handover-when-all-links-are-slow.md)). And on six cores, half of what the scenario is given, goodput in the surge was 42 to 54% of capacity. The aim is 80%.

[A script](spikes/overload-on-few-cores/labs.py) runs the lab and its nodes on chosen cores, and prints one line for each run.

## Why leaders moved

These runs of `overload` had two cores of a busy machine, for the lab and its five nodes together.

| Build | Changes of leader | Reason |
| --- | --- | --- |
| `9e82811` | 4 | `poor-paths` |
| The leader waits for news as recent as its trouble | 2, 1 | `poor-paths` |
| That, and a path that starvation has slowed makes no voter `Preferred`. This ships | 1, 0, 0 | `no-majority`, once |

The first step cured the simulator's staging, in 40 of 40 cases, and we expected it to be all. So we logged what each node thought of each peer, ten times a second. Before a handover the leader's round trips
were 1.2 to 1.9 s, and those among the followers 0.25 to 0.65 s. The successor was indeed better placed, but only because it did not lead. The second step was not run on real processes without the first.

In the one change that was left, three peers fell silent for the same 405 ms, while their own timers were punctual. So it was the lab's proxy that stood still. To the nodes that is a cut network, and resigning is right.

These were considered, and not built:

| Design | Why not |
| --- | --- |
| A starved leader excuses late peers, as it does while a queue drains | A leader with bad links makes clients retry, which starves it, and it would then never go |
| No starved voter with round trips over 100 ms is `Preferred` | A busy cluster across regions would have no successor. So the round trip must have grown since the starvation began |
| Wait for news anew in each spell of trouble | Spells that are shorter than a round trip would never be acted on |
| Heartbeats carry each node's round trip to a majority | It changes the protocol, and would have shown the successor to be three times better |

With both steps, no case failed in the whole sweeps of gray graphs, schedules, sick hosts, slow failovers, jumps in delay, loss on slow links, frozen minorities on slow links, and leaders that keep their majority.
Case 242 of the sick hosts no longer shows [L7](bugs/L7-late-fall-misses-the-deadline.md), which is no cure: the direct staging still does. Nothing here shows whether [T13](bugs/T13-leader-lists-no-followers.md) was the same bug.

## Where the time goes

This is five seconds of the surge on two cores, by `perf`. The lab had `GOMAXPROCS=16`, for the reason given below. Each row includes its time in the kernel.

| Who | What | Share of both cores |
| --- | --- | --- |
| The load generator | Connecting and hanging up | 18% |
| | All else | 19% |
| The proxy | | 3% |
| The nodes | Accepting and closing | 12% |
| | Other visits to connections, for commands, greetings and replies | 17% |
| | Turns, which review the held requests for 4 of these points | 12% |
| | Applying commands | 3% |

The rest is spread over Go's runtime, the log and the kernel. **Refusing is not the cost, and reconnecting is.** That run had 39,000 `TRYAGAIN`s, and 182,000 attempts that ended in a hang-up.
The scenario has 20,000 connections, which wait 500 ms, whatever the cores. Below a capacity of 40,000 a second they cannot all be answered in that time, not even with a refusal.

| On two cores, one run for each figure | Goodput in the surge |
| --- | --- |
| `9e82811` | 11% |
| With the fix of H40 | 15%, 6% |
| The lab has `GOMAXPROCS=16`, so that its proxy does not queue behind its twelve client threads | 22% |
| That, and [a short accept queue](spikes/overload-on-few-cores/short-accept-queue.patch): 64 places and 500 connections a second, while clients keep resetting theirs | 41% |
| Neither, but a sixth of the connections, as there is a sixth of the cores | 49% |

The short queue has the kernel drop the excess connections, which then cost the node nothing. It is not in the product, since it drops an operator's connection too, and tells no client why.

## Fifteen nodes on two cores

`fleet` ran for 10 s at 2,000 requests a second with 1,250 clients, on the same busy machine, with the builds in turn.

| | `3f89889` | With the fix |
| --- | --- | --- |
| Changes of leader | 0, 104, 104 | 0, 0, 46 |
| Their reasons | all `poor-paths` | 42 `stuck`, 4 `poor-paths` |
| Failed, % | 0, 0, 10 | 42, 23, 78 |
| Packets through the proxy, in thousands | 180, 207, 216 | 272, 326, 262 |

So fewer leaders move, but **the newer build fails far more requests here, and the cause is still not found.** The leaders that resigned as `stuck` had got no entry to a majority for over 4 s, and that was not traced.
On a fresh machine, for 20 s, `3f89889` changed 120 and 132 leaders and failed 1 and 35%. The newer build changed 77 and 89, none for `poor-paths`, and failed 91% twice.
With no proxy, on the busy machine, neither build failed a request or changed a leader, and write p99 was 148 and 98 ms against 112 and 100.

These runs lacked the newer build without the fix, so **they do not show whether the fix adds to the failures.** It does not: [H50](bugs/H50-starved-fleet-collapses.md) has the cause and its cure.

## On all and on half of the cores

These ran side by side on a fresh machine of 32 cores, for about 4.5 core-hours. Each figure is one run, and every verdict was `ok`. The control is `no-admission` alone.

| `overload`: goodput in the surge, of the capacity in thousands a second | With the fix | The control | Others |
| --- | --- | --- | --- |
| 12 cores | 71% of 81 | 107% of 72 | |
| 6 cores | 44% of 43, 41% of 54 | 40% of 53 | Short accept queue: 53% of 54. The lab with `GOMAXPROCS=16`: 40% of 55 |
| Nodes on 3 cores, and the lab on 7 others | 54% of 42 | | Short accept queue: **88%** of 44 |
| 2 cores | 12% of 8, 3% of 18, 3% of 17 | | `3f89889`: 22% of 14, 13% of 16. `9e82811`: 3% and 2% of 16 |

With the fix no leader changed in any of these. On two cores `3f89889` changed one in each run, and `9e82811` two and three. No run was back to its usual p99 within 2 s of the surge's end: it took over 8 s,
and most runs ended first, after 10 s. That includes the clients' own backlog.

| At 100,000 a second: failed | 32 cores | 16 cores | The control on 16 |
| --- | --- | --- | --- |
| `retry-at-once` | none, and every mark met | 3.6% | 2.1% |
| `retry-amplification` | none, and every mark met | 3.9% | 9.9% |

Each changed only the 8 leaders that the kill needs. On 16 cores the generator itself ran 2 to 3 s late.

- **The aim of 80% is missed, on all the cores as well as on half.** Cores of its own for the generator do not cure that.
- **These scenarios do not show that admission helps.** On 12 cores the control met every mark, and the product did not. The host withheld time in that round, and the capacities of 81, 72, 43 and 8 are all low,
  so repeat it before acting on it. But the control also served more outright, 77,000 a second against 57,000.
- The short accept queue is the one change that reached the aim, in one run. [The lobby](lobby.md) came of it.
