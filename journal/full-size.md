# The main job at full size

## The question

Written before the machines were borrowed. Where does the time go when 600 nodes, each on a machine of its own, hold 2 TB in five replicas and serve 190,000 requests a second
from 20,000 clients, a tenth of them on cold keys? Is the worst group's and zone's write p99 within 50 ms through loss, a cut, a dead machine, a wiped node and a lost zone, and where does the rate stop?

One machine cannot say: the replicas take 10 TB, and 600 processes fill 32 cores at a fifth of the rate. No smaller cluster can either, since a borrowed disk holds one replica.
A rehearsal comes first, with one group on machines of one core and one on machines of four, to learn what each size carries and how long a replica takes to build and to copy.

**The question for the second run,** also written first. The first ran an early build, and its senders and its leaders of one core set the limits. With today's build, more senders, and two cores or more for each leader:
do a zone's return and a rolling restart still fail requests, now that [restarted nodes leave the leaders alone](crowds.md)? How long is the first start? What do a backup's cut and its views cost at 2 TB? And where does the rate stop?
The simulator counts packets, but gives no node a limit on its processor. A rehearsal on thirteen small machines tries the scripts first.

## What ran

The second run is first on this page, and [the first run](#the-first-run) follows it.

2027-01-10, for 342 core-hours. **We asked for 619 machines and were again refused more than 500, so 480 nodes in 96 groups held the 2 TB,** 21.8 GB each. The build was `77fa1748`, with the change that lets a crowd's pauses grow with its age.
Each group's first leader had two to eight cores, and 304 followers had one: 714 in all. Eighteen senders of six cores each played only its own zone, with 20,040 connections in all and 24 spare. The rest was as in the first run.
0.4.0 was not run again, so its figures from the first run are the comparison. **The layout changed along with the build, so a gain between the runs is not the code's alone.** Each row is one run.

**The hosts withheld 7 to 10% of the nodes' time, and up to 64% of one node's and 62% of a sender's. The 50 ms was missed, and at that share could hardly be judged.** Every sender's every verdict was `ok`.

**A flaw: every load had the same seeds, so later ones read the first one's cold keys again.** In the first 70 s, and in the silent leaders' row, 19,000 reads a second were cold. Under loss and from 285,000 to 570,000 a second only 600 to 1,500 were, and with a zone dark about 4,500.

## Where the time goes

Shares are of all the cores of the machines concerned, up to the 90%. *Node* is Holdfast's process with its system calls, and *network* is the tunnel, the rest of the kernel, and our probes.

| Phase | Limit, and how it was counted | Half | 90% | Last | Node | Network | Disk wait | Withheld | Idle, and waiting for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Build the data | 44 s: 21.8 GB at the first run's best disk's 497 MB/s | 71 s | 90 s | 152 s | 62% | 0% | 4% | 4% | 30%: a restore uses little over one core | Slower machines: the last lost 36% of its time |
| First start, with no data, until each group has a leader | 1.4 s: a node first listens for a second | 3.3 s | 3.5 s | 3.5 s | 3% | 4% | 0% | 4% | 89%: for the catalog's birth, and the next question to it | No tail. All nodes were ready at 4.1 s |
| Rebuild three wiped nodes under load | 325 s: 21.8 GB at the default 64 MiB/s | 382 s | 432 s | 432 s | 32% | 40% | 0% | 10% | 18%: for the leader's rate | Smaller machines: a receiver of one core was 80% busy. The one of two took 348 s |
| A zone of 160 nodes returns after a minute, until ready | 1.2 s: the quickest of them | 2.4 s | 4.3 s | 6.8 s | 51% | 17% | 1% | 7% | 24%: for the catalog and the next probe | Smaller machines: the last four had one core, and no idle time |
| Restart a node of each group under load, until ready | 1.2 s | 3.4 s | 4.0 s | 5.0 s | 23% | 15% | 1% | 8% | 53%: not traced; it includes the stop | Slower machines, with 11 to 24% withheld. Five such rounds, 8 s apart, took 37 s |
| Serve 190,000 a second | 5 ms a write: two round trips and a sync. 7 ms if it is forwarded, as 68% were | typical: 11 ms | | slowest 1%: 76 ms | 18% | 20% | 2% | 10% | 50%: for requests. Leaders of two cores were 42% busy | Slower machines: eight of the ten slowest groups had a member that lost over a quarter of its time |

The last row leaves out one sender, which lost 62% of its time. The nodes timed the mean write at 8.1 ms and the mean sync at 0.67 ms.
Groups whose leader lost under 5% had a median p99 of 50 ms, and those whose leader lost over 20% had 79.

### Requests

Times are in ms, over all senders unless the row says otherwise. A *pair* is a group and a zone of clients. Three groups were rebuilding until the row of 760,000, and the first five rows leave them out.

| Condition | A second | Write p50; p99 | Median pair's p99 | Worst pair's p99 | Failed | The first run: write p99; failed |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy, 30 s | 190,000 | 11; 1,017 | 76 | failed | 0.13% | 2,079; 0.5%. 0.4.0: 785; 0.06% |
| The same, without the starved sender | 179,000 | 11; 76 | 45 | 352 | 0 | |
| A backup's cut and the 25 s after it, without that sender, which failed 19% of its own | 179,000 | 9; 46 | 39 | 309 | 0 | |
| 30% loss between a and b, and a cut from c, 40 s | 190,000 | 11; 88 | 51 | 689 | 0 | 1,109; 0.06%. 0.4.0: 1,159; 0.2% |
| Healthy again, 20 s | 190,000 | 9; 43 | 39 | 531 | 0 | |
| The three rebuilding groups, without that sender | 179,000 | 13; 71 | 76 | 219 | 0 | 112; 0 |
| Four busy groups each lose a machine to silence, three of them their leader's; their groups, over 15 s | 190,000 | 11; 344 | 323 | 555 | 0 | 316; 0 |
| Healthy | 285,000 | 12; 172 | 130 | 1,086 | 0 | |
| | 380,000 | 13; 105 | 77 | 531 | 0 | |
| | 570,000 | 19; 303 | 81 | 2,696 | 0.006% | |
| | 760,000 | 31; failed | 352 | failed | **2.9%** | |
| The 10 s before a zone is lost | 127,000 | 10; 296 | 172 | 646 | 0 | |
| It is lost, and its clients with it, 15 s | 127,000 | 11; 233 | 172 | 592 | 0 | 330; 0 |
| It stays dark, 35 s | 127,000 | 10; 114 | 54 | **4,343** | 161 in all | 271; 64, without its worst group |
| It returns, 15 s | 127,000 | 9; 69 | 48 | 893 | 0 | 3,897; 0.7% |
| A rolling restart: the four rounds of followers | 190,000 | 10; 109 | 92 | 498 | 0 | failed; 9%, for an upgrade |
| The round of leaders | 190,000 | 13; 689 | 352 | **3,573** | 53 in all | |
| Healthy, with leaders of one core | 100,000 | 9; 76 | 50 | 437 | 0 | |
| | 50,000 | 7; 54 | 25 | 837 | 0 | |

- **A zone's return no longer stalls the groups that were serving.** Its p99 was lower than while the zone was dark. This time the links' healing was ordered 11 s before the nodes started, and neither moment shows.
- **The rate stops between 570,000 and 760,000,** three to four times the brief's. Nearly every failed attempt found no free connection at its sender, since the lab's clients do not pipeline. The nodes were half idle, and no leader changed.
- **A dark zone still leaves no replica to spare.** The two bad groups each had a survivor that lost over 60% of its time, and had four elections between them. The other 94 failed nothing, with a p99 of 77 ms. So [H964's](bugs/H964-a-starved-survivor-and-a-dark-zone.md) spread did not recur here.
- **The round of leaders was our mistake as much as the product's.** All seven voters of the catalog were first leaders, so our script stopped them together, and handed nearly every group to a node of one core. Group 0, whose leader was one of them, was the worst. We did not separate the two.
- **The cut paused 96 leaders within 18 ms, at its first try,** and is not visible in the requests. We copied at 4 MiB/s for 20 s, and left the views in place for ten minutes.
  A node that held one had at most 77 MB of disk unaccounted for, which is less than those that had restarted and held none. But the writes never touched the restored tables, so an aged tree would pin more.
- **Nodes called themselves sick 448 times** in 14 minutes. Each then tells its whole zone.

### The cost of a request

| Requests a second | 0 | 50,000 | 100,000 | 190,000 | 190,000, with loss and the cut | 380,000 | 570,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cores in the nodes | 11 | 71 | 94 | 124 | 132 | 150 | 165 |
| Cores in all | 29 | 159 | 220 | 269 | 293 | 326 | 352 |
| Packets between nodes, thousands a second | 50 | 454 | 652 | 1,032 | 2,449 | 1,422 | 1,484 |
| Syncs, thousands a second | | 46 | 71 | 109 | 109 | 174 | 184 |

The idle cores are of empty nodes. With data, and just after their start, while the scrub was at work, they took 20, against the first run's 37. The scrub then averaged 1 MiB/s, against 8.
From 190,000 on the figures include the rebuilds, which by arithmetic take about 130,000 packets a second. A request costs the nodes 650 µs at 190,000, and each further one about 110.
**It takes no fewer packets than before:** about 4.7, which falls to 2.6 only at three times the load.

# The first run

## What ran first

2027-01-10, for 451 core-hours. **We were refused more than 500 machines, so 490 nodes in 98 groups held the 2 TB:** two billion values of 1,000 random bytes, 21.7 GB on each node and 10.6 TB in all.
Each node had a virtual AMD EPYC machine with 4 GiB a core: 320 of one core, 145 of two, 20 of four and 5 of eight, by the load of its group. Three zones were 2 ms apart, with an MTU of 1,500.
The network is a tunnel that runs on each machine's own cores, in one thread. Ten machines of eight cores sent the lab's load from 20,040 connections, a tenth of it checked reads of cold keys.

The nodes ran 0.4.0 (`616b89ec`), and were upgraded in place to `5eefecbe`, called *new* below. Each row is one run. [The scripts](spikes/full-size/) sampled `/proc` every 2 s and the nodes' metrics every 10 s.

**The hosts withheld 12 to 17% of the nodes' time, and up to 59% of a sender's. So the 50 ms could not be judged, and was missed as measured.** No answer was wrong.
One sender was too starved to send its share or, in four runs, to finish its check, and its requests are left out. That is why rates are below those offered.

## Where its time went

Shares are of all the cores of the machines concerned, up to the 90%. *Node* is Holdfast's process with its system calls, and *network* is the tunnel and the rest of the kernel.

| Phase | Limit, and how it was counted | Half | 90% | Last | Node | Network | Disk wait | Withheld | Idle, and waiting for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Build the data | 44 s: 21.7 GB at the best disk's 497 MB/s | 102 s | 134 s | 210 s | 60% | 2% | 8% | 7% | 24%: a restore uses little over one core | Slower machines: the last two waited for their disks 63% of the time |
| First start, until each group has a leader (0.4.0) | 1.4 s: the quickest restart | 69 s | 114 s | 277 s | 10% | 18% | 0% | 11% | 60%: for the catalog's election | Waiting for others: [all nodes' questions starved the catalog](#the-first-start). The last elected only after a restart |
| Restart all nodes at once, until ready | 1.4 s | 11 s | 13 s | 19 s | 13% | 20% | 0% | 15% | 51%: for the command, which takes up to 10 s to reach all | Slower machines, with 27 to 54% withheld |
| Upgrade under load, a node of each group at a time | 7 s: five restarts in turn | 18 s | 27 s | 41 s | 19% | 23% | 2% | 13% | 44%: for the group's previous node, and our 2 s between | Waiting for others: one starved node of that group took 20 s to restart, against the usual 2.6 |
| Rebuild seven wiped nodes under load | 323 s: 21.7 GB at the default 64 MiB/s | about 510 s | about 860 s | the same | 23% | 20% | 0% | 10% | 47%: for the leader, whose one sending thread shares its cores with requests | Smaller machines: 376 s on four cores. Three of the seven had ended, and the rest are extrapolated from 58 to 97% |
| A zone of 163 nodes returns after 54 s, until ready | 1.4 s | 3.9 s | 5.0 s | 12 s | 26% | 28% | 1% | 12% | 33%: for the leaders' answers | Waiting for others: the last two had a leader that lost 62% of its time |
| Serve 166,000 a second (new) | 5 ms a write: two round trips and a sync. 7 ms if it is forwarded, as 70% were | typical: 21 ms | | slowest 1%: 94 ms | 19% | 19% | 2% | 13% | 48%: for requests. Leaders of one core were 69% busy | Slower machines: nine of the ten slowest groups had a leader of one core, most with under 20% of it left |

The last row's times are those of the four senders that lost under a tenth of their own time. `finalize` took 1.2 s.

A profile of 19 machines under that load divides their busy time:

| Sending | Computing | Waking and sleeping | Disk | Other |
| --- | --- | --- | --- | --- |
| 47%: the tunnel 26, the virtual devices and interrupts 15, the node's socket calls 6 | 37%: requests 29, garbage 5, the digest 3 | 7% | 7% | 2% |

The nodes themselves timed the mean write at 12.6 ms and the mean sync at 0.95 ms, so about 9 ms of a typical write passed outside them. A leader's threads waited for a core 1.07 s in every second.

## Its requests

Times are in ms. A *pair* is a group and a zone of clients. *Calm* senders lost under a tenth of their time in that span, and there were two to seven of them.

| Condition | Build | A second | All senders: write p50; p99 | Failed | Calm senders: write p50; p99 | Median pair's p99 | Worst pair's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Healthy | 0.4.0 | 166,000 | 29; 785 | 0.06% | 30; 592 | 77 | 3,897 |
| | new | 166,000 | 26; 2,079 | 0.5% | 21; 94 | 52 | 735 |
| 30% loss between a and b, and a cut from c | 0.4.0 | 166,000 | 27; 1,159 | 0.2% | 25; 1,109 | 71 | failed |
| | new | 166,000 | 30; 1,109 | 0.06% | 27; 1,086 | 92 | 4,945 |
| The rolling upgrade | both | 166,000 | 38; failed | 9% | 27; 567 | 238 | failed |
| Healthy, groups that were not rebuilding | new | 87,000 | 10; 71 | 0 | 9; 61 | 30 | 437 |
| Loss and the cut, the same groups | new | 87,000 | 12; 94 | 0 | 11; 92 | 42 | 498 |
| The seven groups that were rebuilding | new | 87,000 | 14; 112 | 0 | 12; 109 | 51 | 323 |
| Four leaders' machines fall silent, the hottest's among them; their groups, over 15 s | new | 87,000 | 9; 316 | 0 | 8; 316 | 296 | 579 |
| A zone is lost, and its clients with it | new | 135,000 | 16; 330 | 0 | 13; 254 | 124 | 2,079 |
| It stays dark; all groups but one | new | 134,000 | 19; 271 | 64 in all | 16; 223 | 122 | 2,473 |
| It returns; over 15 s | new | 135,000 | 23; 3,897 | **0.7%** | 16; 2,877 | 254 | failed |
| Healthy | new | 36,000 | 11; 96 | 0 | 10; 96 | 30 | 303 |

Cold reads took 24 ms, and 161 at p99, in the second row. The first run under loss at 87,000 and all later ones had the seven rebuilds beside them.

- **The hosts set the tail, more than the load does.** At a fifth of the rate the p99 was the same. There, groups whose leader lost under 5% of its time had a median p99 of 34 ms, and those that lost over 30% had 98.
- **The rate stopped at the senders.** Their tunnels were 70 to 85% busy at 19,000 requests a second each, and a starved one fell behind for good. We therefore went no higher than 190,000. The hottest group, on machines that lost 8 to 35%, was the first to suffer.
- **With a zone dark, a group has no replica to spare.** The one left out above failed about 4,300 requests, because one of its three survivors lost 62% of its time and kept being elected.
- **The zone's return stalled groups that had been serving,** for 2 to 5 s. The survivors were only 53% busy. The tunnels of 55,000 pairs of machines came back at that moment, and the returning nodes were probed, so each asked every group. We could not tell the two apart.
- **Leaders changed 11 times in under four minutes of load with no fault but loss and the cut,** six of them for a silence of 400 ms.

## Its cost of a request

| Requests a second | 0 | 36,000 | 87,000 | 166,000 | 166,000, with loss and the cut |
| --- | --- | --- | --- | --- | --- |
| Cores in the nodes; 0.4.0's in brackets | 37 (30) | 96 | 121 | 136 (131) | 145 (138) |
| Cores in all | 73 (86) | 182 | 234 | 271 (278) | 296 (294) |
| Packets between nodes, thousands a second | | 443 | | 705 (727) | 1,661 (1,888) |
| Syncs, thousands a second | | 29 | | 85 (87) | 77 (84) |

The second and third columns include about 7 cores for the rebuilds. A request costs the nodes 820 µs on average, but each further one under 400. It takes 4.2 packets between nodes and half a sync.
The median group gets 1,400 requests a second, so **nearly every turn, packet and sync carries one request.** [Fifteen nodes](#fifteen-machines) need 120 µs for the same request. Spreading this load over hundreds of nodes wastes most of their work, and the cure is fewer nodes, or turns that carry more.

Every node also read 8 MiB/s throughout, which we took for a digest. It was [mostly the scrub](crowds.md#idle-nodes). The largest node of one core held 1.2 GB.

## The first start

One look at `/readyz`, `/status` or `/metrics` makes a node find out whether it is ready. It then asked 16 groups' voters every 150 ms until every group had a leader, and our script probed every node, as an orchestrator would.
Idle machines sent 1,800 packets a second, ten times the usual, and were 46% busy. The catalog's voters, most of them on one core, sent 3,600 and had no time left. The catalog went through over ten terms, and every other group waited for it.

**The question for a second, short use of 490 machines,** with no data: do the same nodes form a cluster within seconds once they ask less often, where the build before that change still takes minutes?
The simulator shows the sessions, but gives no node a limit on its processor.

Now a node whose own replica has no leader asks once a minute, and any other rests longer the longer it waits. All 490 machines had one core, and the runs came in this order, for 80 core-hours:

| Build | Groups with a leader: half; 90%; last | Nodes ready: half; last | An idle node's packets a second, before the catalog's birth |
| --- | --- | --- | --- |
| With the change | 23; 24; 27 s | 31; 39 s | 370 to 580 |
| Without, `c5983b96` | 29; 38 s; four had none at 80 s | none at 80 s | 1,800 to 2,200 |
| With the change | 31; 31; 38 s | none at 40 s, when the run ended | 250 to 410 |

**The long tail is gone, but the start still takes twenty times the limit.** The catalog's seven voters were as full as before, at about 2,000 packets a second with 30% of their time withheld.
Each shakes hands with every node, and then gets a question of the census from each of them every second. Spacing those by the cluster's size is the next step. It was [taken later](crowds.md).

## What went wrong

- **The first load failed 96% of its requests.** It began while 19 groups had no leader, and we had let each sender's thread open 48 spare connections to every node. Clients that timed out moved on from node to node, and the connecting filled the senders' tunnels for good.
  Later runs had 12 spare connections and half the threads. That history was undecided, since its keys could not be read back.
- The upgrade had been scheduled to follow it, so we rolled all nodes back to measure 0.4.0, and upgraded a second time. The table has the second.
- The data was built by 0.4.0 with a spike of the restore in one pass, since this release's directories cannot be opened by that one. On machines of one core it took 76 s of processor time, or 3.5 s for each GB, with the making of the values.
- The cold keys were never written, and a restored tree has one level. So compactions had far less to do than in a cluster that has aged.
- The rehearsal found [S964](bugs/S964-one-refusal-fills-the-leaders-disk.md). In the full run a wiped node refused its first snapshot in the same way, and its leader's free space stayed above 3.1 GB of 3.7.

## Fifteen machines

**The question,** written first: do fifteen machines of eight cores carry the same load at 50 ms, through loss, a cut and a dark zone? Only separate machines give each node its own disk, processors and line.

`9e9a800d` ran on fifteen such machines, with 120 groups and 17.7 GB each, which is 50 GB of data and a fortieth of the aim. Twenty machines of three cores sent the load, with 48 spare connections. It took 23 core-hours.
`bench/size` built a node in 67 to 153 s. Each row is one run of 15 to 20 s, and every verdict was `ok`.

| Condition | A second | Write p50; p99, ms | Worst pair's p99 | Failed | Cores: nodes; all | Withheld: of all; of the worst machine |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | 50,000 | 27; 180 | 419 | 0 | 12; 26 | 24%; 50% |
| Healthy | 100,000 | 20; 196, and 22; 165 | 555 and 646 | 0 | 17; 35 | 17 to 22%; 50% |
| Healthy | 190,000 | 39; 3,573 | failed | 0.6% | 23; 41 | 19%; 64% |
| 30% loss between a and b, and a cut from c | 100,000 | 21; 105 | 223 | 0 | 18; 36 | 14%; 35% |
| A zone is dark | 100,000 | failed | failed | **77%** | 11; 23 | 29%; 73% |

- **These machines could not answer the question either.** Four of the fifteen lost about half their time or more. Loss and the cut cost less than the neighbours did.
- **Fifteen nodes did the whole load's work on a sixth of the processor time of 490,** at 120 µs a request.
- **With a zone dark the cluster collapsed,** and recovered only when the zone returned. That is [H964](bugs/H964-a-starved-survivor-and-a-dark-zone.md).

## What stands in the way

Machines whose cores are their own, and a network that does not run in one thread. On these, the withheld time decides the tail at any load, as the runs at 36,000 and 50,000 a second show.
In the second run, too, a quarter of the load had no better a worst pair than the whole.
