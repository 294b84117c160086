# Six hundred nodes on real machines

## The question

Do 600 nodes carry 190,000 requests a second with the usual skew, healthy and through 30% loss, a cut and a dead machine, with no failure and a worst write p99 of 50 ms, or a twentieth of `3f89889`'s?
Where does the rate stop, and why? And does every group elect after a power cut in which one node stays dead?

One 32-core machine cannot say: 600 processes fill it at a fifth of that rate. The smallest cluster that can has four nodes on each of 150 four-core machines, and 16 more for the load.

## Method

2027-01-08, `ce59abb` against `3f89889`, on one set of virtual machines, for ten minutes and 110 core-hours. Zones were 2 ms apart, and the MTU was 1,500. The network is a tunnel that runs on the machines' own cores,
and their speeds differ by up to twice. The cluster file listed the nodes in rounds, so that with either build no group had two replicas on a machine. Four groups thus shared each five machines.

Each of the 16 senders ran `holdfast-lab load` with a sixteenth of the rate and of 20,000 clients, played all three zones, and checked its own history. Only one watched the leaders.
Runs took 20 s, or 24 with loss, and 15 and 12 at the higher rates. The order was: the new build's runs but one, the release's but one, the new build's last, and the release's last. **Every verdict was `ok`.**

## Results

Times are in ms, and are the median of the senders. *Worst* is the write p99 of the worst group and zone, with the highest sender's in brackets.

| Condition | Build | Write p50 | Write p99 | Worst | Failed | Leader changes |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | `3f89889` | 15, 14, 13 | 180, 236, 69 | 874, 1,348, 134 (3,497) | 1, 0, 0 | 0 |
| | `ce59abb` | 9, 9, 9 | 33, 34, 30 | 92, 90, 49 (498) | 0 | 0 |
| 30% loss between a and b, and a cut from c | `3f89889` | 16 | 188 | 410 (477) | 0 | 0 |
| | `ce59abb` | 13 | 84 | 238 (277) | 0 | 0 |
| The hottest leader's machine falls silent | `ce59abb` | 11 | 50 | 543 (689) | 0 | 1, its own |
| 380,000 a second | `ce59abb` | 28 | 283 | 1,485 (failed) | 0.09% | 0 |
| 600,000 a second | `ce59abb` | 71 | failed | failed | 2.6% | 0 |

- **The aim is missed.** No request failed at 190,000 a second, but only one healthy run of three was within 50 ms. The medians' ratio is a tenth, and 0.58 under loss. The last pair of runs was much the best for both builds, so the machines' neighbours matter.
- **A silent machine** froze its group for 470 ms, which is over 1% of a 20 s run, and so is that group's p99. Groups that only had a follower there did as badly, since their clients waited out a timeout on it. The lab's clients do not hedge.
- Under loss one quiet group froze for up to 1.9 s. All four nodes on its leader's machine reported a starved host at that time.
- The cluster formed within 4 s. `status` took 0.2 s, and `doctor` 1.7.
- **After a power cut in which one machine stayed dead,** 116 groups had a leader within 4 s. The other four each had a voter on that machine. They waited for it or for `vouch`, and `doctor` said so.

## Where the rate stops

Between 190,000 and 380,000 a second. Every failed attempt there, but for about 200, found no free connection: the clients do not pipeline, so once the slowest groups' requests wait, they hold the zone's 6,700 connections.
The slowest groups were those that share machines with the hottest ones. Such a machine was 80% busy at both rates, of which the tunnel took over a core, and Holdfast 1.1 to 1.5. The senders also ran up to 30 ms late.

All nodes together used 101 cores at 190,000 a second, against the release's 122, and 134 at twice the rate. That is 530 µs for the average request, and 175 for each further one. So the cost is still that of turns and packets which carry few requests.

The next run should use `holdfast rebalance` to keep hot groups off one another's machines, give the senders more cores and connections, and run for longer.
