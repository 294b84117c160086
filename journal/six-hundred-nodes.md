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

## What the first run left open

Every figure above is of `ce59abb` or `3f89889`. These questions were left:

- Is the worst write p99 within 50 ms at 190,000 a second: healthy, through loss and a cut, and with a dead machine?
- Where does the rate stop on the way to a million, and why?
- Does a power cut with one dead machine leave the other groups serving? The first run showed that they had leaders.

The first run's reports do say how much placement can gain. In its first healthy run the three hottest groups took 11.6%, 6.0% and 4.2% of the requests. Groups whose numbers differ by 30 shared five machines.
The cluster file's order can change that: take the groups from the hottest down, and list each one's nodes on the least loaded five machines that have room and the same mix of zones.

| Share of all requests on a set of five machines | Busiest | Second | Third |
| --- | --- | --- | --- |
| Nodes listed in rounds, as they ran | 16.4% | 14.2% | 9.6% |
| Listed by load (computed, not run) | 11.9% | 6.3% | 4.6% |

So the busiest machines would lose only about a quarter of their requests. At a million a second the hottest group alone would get 116,000, wherever it is placed.
That is nearly twice the 62,000 that the busiest five machines were offered at 380,000 a second, where requests already failed. We therefore do not expect placement alone to reach a million on these machines.

## The second run

**The question,** written before it began: with the busiest groups on machines of their own, and the senders' histograms added up, does 0.4.0 meet the 50 ms, and what makes up its tail if not?
One 32-core machine still cannot carry 600 nodes at this rate. A short run comes first, so that what it finds can be fixed before the alternating runs against the release.

**The method** differs from the first run's in three ways. [A program](spikes/six-hundred-nodes/plan/main.go) lists the nodes by load, so that three of the busiest groups have five machines of eight cores each, and no other set of machines has over 4.2% of the requests.
The senders have eight cores. And [their histograms are added up](spikes/six-hundred-nodes/merge/main.go): one sender sees only a few hundred writes for a group and zone, so its own worst p99 is close to a maximum. The least round trip was 3 ms.

### The short run: crowded hosts

2027-01-09, `7f1ec8e`, for 109 core-hours. Runs took 30, 30, 20 and 20 s, at 190,000 a second, with no fault of ours. Every verdict was `ok`.

| Build | Write p50, ms | Failed | Median sender's worst p99, ms | Leader changes |
| --- | --- | --- | --- | --- |
| `7f1ec8e` | 22, 19, 21 | **0.5%, 3.4%, 3.0%** | 3,422, 1,348, 785 | 3, 0, 0 |
| `3f89889`, one run | 40 | 1.8% | failed | 0 |

**These machines could not answer the question.** In the third run the servers were busy for 240 cores, of which the nodes took 115, and their hosts withheld another 149. Three senders lost 4.7 to 5.5 of their eight cores, and over 94% of the failed attempts in each run found no free connection in a sender.
`doctor` named the starved hosts. The three changes of leader were not traced. Profiles of a hot and a quiet leader had 40 and 47% of their time in system calls.

Record stolen time with every figure, and look at it before the first long run.

### The alternating runs: crowded again

The same day, `f76a4d3` against `3f89889`, on a fresh set of machines, for 184 core-hours. They stood idle for about three minutes of that. Runs took 20 s, or 15 at the higher rate, in the order below.
The least round trip was 2 ms. Every sender's verdict was `ok`. *Worst* is from the sum of all senders' histograms, with the median sender's own in brackets, which is what the first run reported.

| Run | Build | Write p50; p99, ms | Worst, ms | Failed | Attempts that timed out | Cores: nodes; all; withheld |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | `f76a4d3` | 11; 151 | 392 (376) | 0 | 3 | 108; 254; 74 |
| Healthy | `3f89889` | 15; 155 | 874 (392) | 0 | 690 | 142; 271; 94 |
| Healthy | `f76a4d3` | 12; 200 | 1,826 (1,159) | 0 | 5,000 | 108; 245; 85 |
| Healthy | `3f89889` | 13; 172 | 466 (290) | 0 | 0 | 142; 276; 77 |
| Healthy | `3f89889` | 12; 148 | 249 (176) | 0 | 0 | 141; 272; 74 |
| Healthy | `f76a4d3` | 14; 196 | 689 (309) | 0 | 470 | 121; 260; 82 |
| 30% loss between a and b, and a cut between a and c | `f76a4d3` | 16; 117 | 277 (290) | 0 | 2 | |
| 380,000 a second, from 40,000 connections | `f76a4d3` | 33; 1,711 | failed (520) | 0.14% | 1,219 | |
| Group 56's leader's machine falls silent | `f76a4d3` | 13; 531 | 4,343 (531) | 0.03% | 108 | |

One leader changed, in the last run. The senders lost another 19 to 28 cores to their hosts, and in every run at least one lost 3 or more of its eight.

- **The aim is missed, and the tenth of the first run did not repeat.** The nodes used 0.76 to 0.85 of the release's processor time, but their tail was longer in two pairs of three. That is [H70](bugs/H70-tails-on-crowded-hosts.md).
- **Loss and a cut cost less than the neighbours did:** that run had the best write p99 of all.
- **The order is unfair to both.** Each healthy run but the fifth began about 15 s after all nodes had been started. That fifth was the release's best.
- With the dead machine, group 56 took 337 ms at the sender that we looked at. The worst group was 116, which had no node there, and 53,000 attempts found no free connection. One sender had lost 4.6 of its cores. We suspect that sender, and did not prove it.
- **After a power cut in which that machine stayed dead,** `doctor` named only its group, 56, as having no leader, about 8 s after the start. `status` took 1.6 s and `doctor` 1.7, of which 1.5 is the wait for the dead node. No load was sent then.
- We did not go beyond 380,000 a second, since the senders already failed there.

**We guessed wrong that adding up the histograms would lower the worst p99.** It mostly raised it: a stall at one sender is over 1% of the sum, and the median of the senders hid it. So the first run's figures are kinder than these.
Machines with cores of their own are needed to settle the 50 ms. More runs on these would not.
