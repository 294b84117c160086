# Failing over at the peak

2027-01-10. Three rows of [the target](toward-50-ms.md) fail a machine or a zone under the whole load. **`full-rate-silent` and `full-rate-return` still miss their marks, and `full-rate-dark` was not worked on.**
Two waits of nodes outside a group were removed, and neither is shown to move those rows.

The whole load ran on a fresh virtual machine with 32 AMD EPYC cores, in shortened runs. [The patch](spikes/failover-at-peak/timelines-and-starts.patch), on `ed4e8054`, has the switches and records each write's timeline.
A second series, which was to settle the starts and trace each election's messages, met a host that withheld 7 to 13 cores. It gave no figures. Every verdict of both was `ok`.

## A silent leader

Support lasts 400 ms, and not the timeout's 300: see [promise-length](promise-length.md). The row is judged over ten seconds, so a group's p99 is about its outage less 100 ms. The mark therefore leaves 100 ms for all that follows.

| Run, in order | Cores withheld | Worst write p99 | The four followers lose it | The eight groups have leaders | A waiting write is answered, after its election |
| --- | --- | --- | --- | --- | --- |
| Before F940's fix; the machine's first | 0.5 | 660 | 400 to 413 | 480 to 520 | 64 |
| With it | 2.1 | 735 | 400 to 421 | 507 to 534 | 82 |
| Before | 0.1 | 437 | 400 to 402 | 439 to 452, and two at 503 | 38 |
| With it | 0.3 | 447 | 400 to 429 | 467 to 481, and two at 516 | 37 |

Times are in ms, and the first loss is put at 400. The last column is the median at the members.

- **No timer of the protocol shows.** In the simulator, with hops of 1 to 5 ms, 60 elections ended at 390 to 420, and the members' writes 10 ms later. The best candidate draws no random wait, and requests already travel with the votes.
- **The rest is turns.** States, pre-votes, votes and the first append take seven hops and three syncs, at 5 to 8 ms each under this load.
- **Two groups' elections took 35 to 50 ms longer in both quiet runs,** and group 30 was the worst in both. On a small rig its next leader is the other member in the silent node's zone, which also gets that node's clients. We suspect its long turns, and did not trace them.
- **In the two bad runs, clients hedged 19,000 and 47,000 times.** Most of the first writes that ended at an outsider had timed out once, after 500 ms. We suppose that they were hedged back to the silent node.

### Nodes outside the group: shipped

In the simulator their last waiting write was answered at 693 to 866 ms, with a median of 726. That is [F940](bugs/F940-outsiders-miss-an-election.md). In its test, on links of 1 ms, writes waited 18 to 286 ms after the election, and now all wait under 18.
In the quiet runs above only 3 to 5% of the first writes ended at an outsider, so the row did not move. Plain clients of a large cluster use outsiders for most requests.

### No pre-vote on quick links: rejected

Distant candidates take the members' states for their pre-votes. [Doing so everywhere](spikes/failover-at-peak/implied-pre-votes.patch) would save two hops, or 10 to 15 ms by arithmetic. But in the script `election_abandoned`, a leader that is kept today was then deposed. It was not timed.

Telling of a late leader before support ends would save one hop more. That news also feeds desertion and those implied pre-votes, so it was not built.

## A returning zone

Each row is one run, judged over the six seconds after the start, so its worst p99 is not comparable with the scenario's. There are two separate peaks.

| Variant, in order | Cores withheld | Worst write p99 | Other zones' p99, in the worst quarter second of the start | The zone's own p99, as its clients come back | Most cores in the new processes |
| --- | --- | --- | --- | --- | --- |
| None | 0.9 | 296 | 242 | 318 | 9 |
| Clients are accepted 1.5 s later | 0.3 | 266 | 274 | 228 | 9 |
| One processor beside the loop's, for 1.5 s | 0.8 | 392 | 193 | 405 | 7 |
| Both | 0.1 | 139 | 128 | 150 | 7 |
| None | 0.2 | 200 | 171 | 221 | 8 |
| Both | 0.2 | 169 | 95 | 169 | 8 |

1. **The start slows everybody, before any client has come back.** Five processes take 7 to 9 cores of a full machine. In a profile on three cores, 35% of a node's first 1.5 s was the kernel clearing huge pages, and 20% applying entries. Nodes on machines of their own would not do this to each other.
2. **Then all the zone's clients come back within half a second,** and open 6,700 connections. At p99 a connection took 60 to 120 ms to be greeted, and a request waited 50 to 280 ms in its client. Accepting later moves this peak, and does not remove it.

**That a node which is behind serves slowly was mostly a wrong guess.** Once the connections are made, its p99 is within about 15 ms of the other zones'.

Both variants together look a third better, but the runs also improved with the machine's age, and neither helped alone. They are fixed delays, which would slow every restart and miss the mark threefold. So they did not ship.
Next to try: a start that grows from one processor, which the patch has as `grow1`, and accepting a crowd on more than one goroutine.

## Stopped groups

[H964](bugs/H964-a-starved-survivor-and-a-dark-zone.md)'s marked test pauses a majority of half the groups. We summed how long each failed attempt held its connection, of 150.

| In the fault's third and fourth seconds | Before | Now |
| --- | --- | --- |
| Connections held by nodes outside the group | 100 to 150 | 40 to 50 |
| By the paused nodes | 4 to 50 | 80 to 100 |
| The healthy groups' medians over the whole fault, ms; three runs | 350 to 550 | 100 to 350 |

The members already refused at once. The lab's clients then shun them and try the next node, so much of what the outsiders now give back goes to the paused ones. We left those clients as they are.

We did not build a refusal for any group that has answered nothing for a deadline. A lent key or a hung read can look the same on a quiet group, and its other keys would be refused.
