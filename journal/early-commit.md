# Followers see the commit first

## The problem

The number that matters is the wait of the *worst* zone, which is never the leader's. Its write crosses
zones four times: to the leader, to the followers, back to the leader, and home. When links are ten
times slower no transport can help, and etcd and a plain Holdfast both pay 40 ms and more.

## Options

| Option | Crossings | Verdict |
| --- | --- | --- |
| The leader counts and replies | 4 | Built; the control below |
| Move the leader to its clients | 2 for one zone, 4 for the rest | No help to the worst zone, and a needless election |
| Leaderless consensus, or a fast path | 2, when nothing conflicts | Not Raft, and conflicts are common on hot drivers. Not built |
| Replicas also tell the client's node what they hold | 2, or 3 if a replica in the leader's zone is missing | Chosen |

An entry is committed when a majority has synced it, whoever knows that. With five voters spread two,
two and one, the client's own zone and the leader's always hold a majority between them. So the
client's node, which is a replica, can count the majority one local hop after the append reaches it,
apply the entry and answer. The leader's reply still comes, as a second chance on a lossy link.

## Measured

The referee's worst-zone write p99 in ms, on a quiet 32-core machine, at the `baseline` tag. Three runs
each, alternately. The control is the same commit with
[spikes/leader-only-commit.patch](spikes/leader-only-commit.patch).

| Scenario | Leader only | Early commit |
| --- | --- | --- |
| slow | 44.9, 44.8, 44.8 | 24.8, 25.1, 25.2 |
| healthy | 8.7, 8.7, 9.0 | 6.8, 6.8, 7.1 |
| lossy-all | 9.8, 10.0, 10.3 | 7.3, 7.8, 8.0 |
| collision | 270, 234, 200 | 211, 165, 218 |
| fleet/daily | 113, 71, 39 | 107, 65, 60 |

The last two rows show no clear gain: their spread came from the link and from the processors, which
were fixed later ([extra-copies.md](extra-copies.md), [speed.md](speed.md)).

## What it costs

- **CPU:** 6 to 10% more at 1,600 requests a second (1.33-1.38 against 1.45-1.50 ms a request when
  healthy), for up to four more small messages an entry. At peak the difference is within the noise.
- **A rule for reads.** A write can now be answered before the leader knows that it is committed, so a
  lease read at the leader's commit index would be stale. The leader keeps a hash of each key with a
  write in flight, and a read of such a key waits for that write. Read p99 went from 4.8-4.9 to
  4.9-5.1 ms when healthy, and from 24.2-24.4 to 24.4-24.6 ms on slow links. A key that is written all
  the time would pay up to a round trip.

Our first thought was to track only the entries that name a watcher. That is wrong: committing one
entry commits all before it, and its reply can depend on them.

It is off while a change of members is in the log, and a suspect replica is never counted.

## A node outside the group

It has no log to count by, so its writes crossed zones four times. In a fleet of 600, that is most writes of a client that follows no slot map.

| Option | Verdict |
| --- | --- |
| Send writes through a member, which watches and answers ([the study's spike](spikes/early-commit-through-a-member.patch)) | It gives up [the straight way](straight-to-the-leader.md). A member that falls silent then takes the request with it, which cost 334 ms there. |
| The outsider counts durable acks itself | It would know of the commit, but not the reply. |
| The leader writes a member into the route | Its own reply would then pass through that member too. |
| The request goes as before. The leader names a voter in the origin's zone as a watcher, and every watcher answers the outsiders of its zone | **Taken.** No format changes, and the leader's reply still follows. An older program just does not answer. |

The simulator, with twelve nodes in three zones, and an origin outside the leader's zone (`core/watchers_test.go`). Cells are the median, the p99 and the longest of 200 or 600 writes, in ms.

| Between zones | Fault | The leader answers | A watcher too |
| --- | --- | --- | --- |
| 1 ms | None | 4.9, 5.4, 5.6 | 3.4, 3.7, 3.8 |
| 1 ms | 2% loss | 5.0, 5.7, 10.9 | 3.5, 3.9, 9.2 |
| 1 ms | 30% loss | 5.1, 5.7, 10.9 | 3.5, 4.9, 9.0 |
| 10 ms | None | 40.9, 41.5, 41.9 | 22.0, 22.6, 22.6 |
| 10 ms | 30% loss | 41.9, 42.4, 42.6 | 22.5, 23.1, 23.1 |
| 10 ms | The watcher is killed | 40.9, 41.6, 41.7 | 22.2, 22.8, 23.5 |
| 10 ms | The watcher is paused | 41.0, 41.7, 41.7 | 22.2, 41.2, 41.5 |
| 10 ms | Both members in that zone crash | 41.2, 41.8, 42.2 | 41.2, 41.9, 42.2 |

On real processes, nine nodes shared three cores, with 10 ms between zones. Forty clients sent 4,000 `INCR` to an outsider in another zone than the leader's, and the two builds ran in turn. The count was right each time.

| | Median, ms | p99, ms |
| --- | --- | --- |
| The leader answers | 44.2, 43.4, 44.5 | 58.7, 54.4, 53.1 |
| A watcher too | 24.2, 23.7, 23.4 | 35.3, 37.9, 31.8 |

It costs what a member's write does: four durable acks, and one more reply. That cost in processor time was not measured at equal rates. A watcher also makes a link to each outsider of its zone that it answers.

**Why it waited.** Three screens of the simulator ran with it, and in each a leader that kept its majority resigned for poor paths. We suspected the watcher's extra messages.
One of those cases, 781, later failed without it, and that was [L802](bugs/L802-a-jump-in-delay-passes-for-an-outage.md).
The same screens found two bugs that were there before: [K620](bugs/K620-a-snapshot-over-a-longer-log-shortens-ttls.md), and a second freeze that went unnoticed.
