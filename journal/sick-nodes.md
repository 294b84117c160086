# Sick nodes

## The problem

Bad links had become nearly free, and bad hosts had not. A follower that was 40 ms late, or stood still for 100 ms in every 500, gave its own clients waits of about 100 ms, beside a healthy node of the same zone.
The slot map dropped only nodes that were down, and `doctor` said nothing below a delay of 50 ms.

## The design

Each node measures five *vitals* of its own host, once a second: its pauses, its log's waits for the disk, its shortest round trip to another zone, the least loss on those links, and how far it is behind.
One that passes a floor in three of the last five seconds is a symptom. Only then does the node ask others for theirs, so a healthy cluster on quick lines sends nothing new. It is *sick* if it stands out, and it tells its zone.

- **All alike.** A node compares its *median* second with the others' *worst*. Their seconds begin at different times, so with like against like, a fault that struck everyone would make the first to notice it look sick.
- **A line is not a host.** Delay and loss are compared only within the zone, which shares its lines, and count only if the links within the zone are bad too. So a node that is alone in its zone is never called a slow host.
  Its clients have nowhere to go anyway, but such a leader does not yield either, unless it stutters or its disk is slow.
- **The slot map and `/healthz`** leave out the sick unless they are most of the zone.
- **Undone slowly.** A node counts as sick for 15 s after its last symptom. That doubles with each relapse, to four minutes, because its cure may only have been that its clients left.

### Redirects

A client resends by itself after `MOVED`, which is how [A1](bugs/A1-resent-exec.md) lost watches and [A8](bugs/A8-resent-pipelines.md) lost the order of pipelines. So a slot is first redirected only at a command that comes alone, on a connection with no watch or transaction.
The client may have sent more by then, so all that follows in that slot is redirected too. A watched transaction never is. A client that sends only pipelines or transactions leaves at its next look at the slot map.

A node redirects only to a *refuge*: one that said it was well, in answer to a question put after this one fell sick. Each step of a chain of redirects then leads to a node that fell sick later, so there is no circle, even between nodes that cannot talk.
The simulator checks that every 10 ms in `TestSchedulesOfSickHosts`.

### Yielding

With `yield_when_slow`, a sick node ranks last in elections, and a leader with a present symptom hands over. If it is the lead's own load that makes a host sick, the lead would go round the group every four seconds. So a leader does not yield while the last one is still sick.
At first a leader also yielded for loss. In `fleet/flaky-host` that moved 24 leads, for a fault that the links make up for, so now only a slow or starved host or a slow disk counts.
By default `doctor` names `holdfast balance`, which takes every lead from a sick node. That needed no new command, and `balance` would otherwise have moved leads back to it.

## What was weighed

| Option | Why not |
| --- | --- |
| Each node judges its peers | In a zone of two, each sees the same 40 ms round trip, and blames the other. And the zone's maps would disagree. |
| The leader judges | It may be the sick one, and a node has many leaders. |
| Vitals in every heartbeat | With three replicas in three zones, no two nodes of a zone exchange heartbeats. |
| Judge by the clients' own waits | Those stop when the clients leave, and depend on what they ask. |
| Redirect every command, as Redis does | ioredis gives the application the errors of a pipeline that was partly redirected, and a resent `EXEC` has no watch. |

## Figures

The referee's worst write p99 in ms, from 5 s into the fault, with five nodes on eight cores of an idle EPYC, on three seeds. Every answer was right, and no request failed.

| Scenario | `fb9de24` | Settings | With them, `3a12241` | Without, `21fa0a9` |
| --- | --- | --- | --- | --- |
| `hard/slow-follower` | 88, 87, 87 | `redirect` | 7.2, 7.7, 6.8 | |
| `hard/stuttering-follower` | 108, 105, 106 | `redirect` | 7.1, 7.3, 7.3 | |
| `hard/slow-leader` | 87, 87, 87 | both | 6.9, 7.5, 7.4 | 89.3, 87.6, **90.1** |
| `hard/stuttering-leader` | 109, 109, 109 | both | 10.8, 11.9, 11.2 | 108, **111**, 109 |

The two in bold miss their marks of 90 and 110. Each sick leader handed over once. `yield_when_slow` was not run alone: the referee's clients fetch the slot map only once, so they would stay with the sick node.
In `hard/calm`, processor time for 1,000 requests was 0.767, 0.762 and 0.754 s before, and 0.776, 0.765 and 0.762 s after.
With both settings on, one run of each of 19 scenarios that harm only lines or links changed no leader. go-redis, redis-py and ioredis had all left a slow node after 3.6 s, and `doctor` named a slow disk after 4.4 s.

## The Go client's hedges

Silence takes 400 ms to notice and sickness seconds, so only the client can save the requests that are under way. It sends a late one to a second node under the same ID. With a follower stopped under 16 writers, the longest write took 14 and 22 ms in two runs.

- An error does not settle a hedged write, since some errors leave the ID unused, and the other copy may yet run. A blocking pop that finds nothing does so too, and is never hedged.
- A budget of 100 cannot cover 500 requests at a silent node. So once a hedge has shown that node to be silent, the rest go free.
- go-redis cannot abandon a read, so the first attempt needs a goroutine of its own. A read through a two-node zone took 57, 55 and 60 µs of the client's processor time, and 42, 41 and 46 µs unhedged, on two busy cores.
  [Keeping those goroutines](spikes/hedge-workers.patch) gave 50, 57 and 52 µs, too near the noise to be worth a pool.
