# Crowds in a large cluster

## The problem

[On 490 machines](full-size.md) a returning zone stalled groups that had been serving for 2 to 5 s, a rolling upgrade failed 9% of requests, and the first start took half a minute.
That run could not tell the product's part from the tunnels'. So we [counted packets and handshakes](spikes/full-size/count_test.go.txt) in the simulator, with 600 nodes in 120 groups, each probed twice a second. It showed three crowds:

1. **Every restarted node met every group's leader,** and a member before that, to be sure that it lacked no replica.
2. **Every leader told each of a dead member's 200 neighbours of the death, every 3 s,** although the whole zone was dead. The link calls a silent node 28 times in two seconds. We had not suspected this one.
3. **At the first start the first crowd kept the other groups from electing.** Each new meeting begins a node's census again. So the last group took 8 s longer than the first, even with processors that cost nothing.

## What changed

Only clusters of over 16 nodes can behave differently, and mostly those of over 32. No message is new.

- A founder, or a node that kept its replicas, has the catalog's leader list the groups whose members have ever changed, and reads those lists. It turns to the leaders only if that takes over 3 s.
  Such a node already took the word of the catalog's voters for a silent group. A node that lost its disk still asks every leader.
- A leader tells 16 nodes of a death, and goes on only once somebody in that zone has been heard. At each repeat it tries the next 16. The news of a return goes only to nodes that answer.
- Before the catalog's birth, founders ask its voters only for the cluster's ID. Those questions, and the census's, are spaced so that one node handles about 270 a second.
  The pauses grow to that with a node's age. With the full pause from the start, a thousand simulated nodes that started at once took 7.6 s to form, against 1.5 before and 2.6 now. The table below is from before that correction.
- A node that waits for 16 others beyond its neighbours doubles the pauses between its hellos to them, and so sends ten in place of thirty.

| In the simulator, one run each | Before | After | Which change |
| --- | --- | --- | --- |
| A zone returns: handshakes in all | 44,300 | 6,800 | The first, and the news of a return |
| The most at one leader; its packets in the worst second | 391; 3,431 | 46; 524 | |
| Until all its nodes are ready | 5 s | 1 s | The first |
| A dark zone: calls to dead nodes in 3 s | 725,000 | 87,000 | The second |
| A leader's packets in the worst second; in the first second | 4,678; 9,424 | 639; 1,039 | The second; and fewer acquaintances to tell of a death |
| First start, from the last node's start until every group has a leader | over 10 s | 5 s | The first. The third costs 2 s of the 5 |
| Its handshakes | 149,000 | 15,000 | The first |
| A catalog's voter's packets a second, once all have started and before the birth | 11,700 | 1,400 to 3,200 | The third |
| A node of every group restarts: handshakes of the second such round | 38,700 | 28,100 | The first |
| A leader's packets in that round's worst second | 4,427 | 4,169; 2,918 | The first three; with the fourth |

The first three changes were measured together, and the other rows are without the fourth. The last column comes from the kinds of message that were counted.

[On 480 machines](full-size.md) the first start then took 3.5 s, and a zone's return failed no request. Their leaders also had a second core, so that is not these changes' gain alone.

## What is left

**A rolling restart still makes each leader greet a whole zone, twice.** With a fifth of the nodes down at once, that is 200 handshakes and 3,000 packets in a second for a leader.
And at the catalog's birth its voters renew all their sessions, which is 15,000 packets in a second.

| Option | Why not |
| --- | --- |
| Carry the news of deaths in the catalog's reports, which every node fetches each second | It needs no handshake. But every single death would reach slot maps up to a second later, and both ways would be needed until `finalize`. |
| Pass the news along the contacts, or down a tree of them | Flooding sends seven times the messages, and a tree loses a branch for each node that is down. |
| Call every silent node less often | It would change the timing of every small cluster too, where a handshake through loss is on a request's path. |
| Pause for as long as the silence has lasted | Our first try. The silence always outgrows the pause, so the second hello came after 480 ms. The pause is now the silence at the last hello. |
| Ask the catalog's voters for each group's list, as is done for silent groups | By arithmetic each voter would send more packets than the busiest leader did before. |

## Idle nodes

The 8 MiB/s that every node read after its start was mostly the scrub, and not a digest. It began 5 s after each start, read all 21.7 GB for 43 minutes, and then rested for five hours.
It now rests for 70 s after every ten of work, so it covers the data as often as before. The first table goes by the time of day, or a node that restarts often would never reach the last.
The digest that follows `finalize` stays.

We found nothing cheap in the rest. Forty idle processes took 14.5 millicores, 209 switches and 127 packets a second each, where 0.4.0 took 15.1, 211 and 126. The profile is flat: 47% is system calls, and the core's tick is 7%.
Nine packets in ten are heartbeats, and two thirds of those carry a leader's support, which sets the time of a failover. And 4.2 packets a request is already below [the 5.5](idle-nodes.md) that requests take one at a time.

## Copies

From level 6 each chunk of a snapshot or backup is a block of MinLZ, unless that saves nothing. `BenchmarkAChunkOfASnapshot` writes and reads one on an EPYC core:

| Values | Sent for each byte | Both ends, plain | Both ends, compressed |
| --- | --- | --- | --- |
| JSON of trips | 0.31 | 0.16 s for each GB | 2.35 s |
| Random | 1.00 | 0.14 s | 0.16 s |

A wiped node among three processes, on three busy cores, got 569 MB of such JSON back at the default rate. The runs were not in turn.

| | MB sent | Seconds until ready | The leader's processor seconds |
| --- | --- | --- | --- |
| Plain | 607 | 12.1, 10.1, 11.1 | 8.4, 4.6, 6.2 |
| Compressed | 192 | 7.1, 6.1, 4.5 | 5.5, 3.7, 2.6 |

The packets that are saved cost more than the compression. MinLZ was already linked, for the tables. [Zstd](dense-nodes.md) stores three tenths less there, for three times the processor, which the sender shares with requests. The checksum is of the plain bytes, so it checks the codec too.

**Snapshots from followers were not built.** The leader decides when a stream has caught up with its log, a receiver takes the sender for the term's leader, and disputes count whose copy went where. All three would need messages of their own.
A dense node already rebuilds from as many senders as its groups have leaders. For a node with one replica, a second core at the leader buys the same.
