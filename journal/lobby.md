# A lobby for new connections

## The problem

At three times its capacity, the lab's `overload` [kept 41 to 71% of its goodput](overload-on-few-cores.md), where the aim is 80%. It has 20,000 connections, whose clients give up after 500 ms and connect again.

We counted, for each second, what became of the attempts. With the nodes on three cores, up to 20,000 a second timed out, and 3,000 to 16,000 more never got their greeting. The cluster swung between serving 35,000 a second and 4,000.
Two things feed that. A reconnected client at once adds a request to those that are already too late. And one timeout makes a thread of the lab shun that node, and open thousands of connections to another.

## Options

The nodes had three cores and the lab five others. Each figure is one run of a 12 s surge, as a share of that run's capacity, on a quiet machine of 32 cores with four labs side by side.

| Design | Goodput in the surge, % | On six shared cores | On twelve |
| --- | --- | --- | --- |
| As it was: 256 are accepted in each rotation | 67, 46, 47 | 38, 48 | 55, 68, 67 |
| No pace of refusals | 78 | 37 | |
| That, and the gate sheds all that has waited 200 ms | 48 | | 69 |
| That, and the gate serves its newest request first | 43 | | |
| A lobby of Go's connections, while the node sheds. Eight answers earn an entry | 69 | 35 | 66 |
| A lobby of bare sockets, once clients give up. 32 prompt answers earn an entry | 73, 68 | 54, 62 | 75 |
| That, with 128 answers; with late answers counted against it; with the gate newest first | 77; 66; 65 | -; 58; 55 | |
| [The same pace, with the excess dropped by the kernel](spikes/overload-on-few-cores/variants.patch) | 80, 83, 81 | 55, 61, 53 | 73 |

The runs differ by ten points or more, so only three things stand out. Refusing sooner does not help, since the refusals then take the time. Serving the newest *request* first does not either. Keeping the excess *connections* out does.

**The kernel's drop is about ten points better where the nodes have cores of their own, and we did not choose it.** It drops an operator's SYN with the rest. Under 15% of attempts get through, so five tries in five seconds succeed about half the time.
We found nothing in a SYN that tells a patient client from the others, and the lab's all have one address. The lobby pays for a handshake, an accept and a close for each, 20,000 times a second, and in return lets patience tell them apart.

## What ships

The prototype had a threshold for a prompt answer, a count of answers and a time for which it stayed on. One rule replaced them: an answer earns 5 ms divided by its own time, and at most one entry.
That was also meant to keep the lobby out of a failover, which it does [only in part](#what-it-costs). A node whose other groups answer quickly admits a newcomer for each answer, and one that holds few requests admits 6,400 a second.

The wait was a second at first. But clients are told to allow one second for connecting, which in some libraries includes TLS, so it is 0.7 s.

The pause in accepting has gone. It left the excess in the kernel's queue, oldest first, which is the worst order.

## What it gains by itself

Meanwhile the loop and the poller had gained [longer gaps on starved processors](starved-turns.md), which cured the collapse on shared cores. Both builds here have those. They ran side by side, with a surge of 15 s. Every verdict was `ok`, and no leader changed.

| Cores | Goodput without the lobby, % | With it | Attempts that timed out, thousands | Connections that were never greeted, thousands |
| --- | --- | --- | --- | --- |
| Twelve, shared with the lab | 106, 80, 89 | 110, 87, 89 | 1 to 9, then 1 to 6 | 0, then 0 to 6 |
| Six, shared | 66, 69, 63 | 69, 62, 67 | 21 to 29, then 19 to 22 | 0 to 3, then 43 to 59 |
| Six, with clients that retry at once | 73 | **61** | 45, then 26 | 5, then 91 |
| Three of their own | 48, 60, 58 | 74, 64, 64 | 164 to 172, then 34 to 49 | 187 to 247, then 317 to 452 |
| Three, with clients that retry at once | 56 | 83 | 126, then 25 | 225, then 417 |

The first figures on twelve cores have a low capacity, since the host withheld time while that was measured.

**So it gains about twelve points where the nodes are the limit, and nothing on six shared cores, where one run lost as much.** There the lab takes a third of the processors and runs seconds late, and the lobby keeps out clients that the nodes could just have served.
A patient client logged in five times a second throughout. It never failed. Its longest wait was 1.2 s with the lobby, and 2.5 s without. In `retry-at-once` on 16 cores, which kills a leader, neither build failed a request, and write p99 was 283 ms with the lobby and 392 without, in one run each.
Only about 3,000 attempts failed to connect there, so it is no storm.

## What it costs

For a storm, five nodes with one group took 45,000 requests a second on ten cores, from 20,000 connections that give up after 300 ms and retry at once. The leader was paused for 3 s. Each build ran twice, and the host withheld time in the first round.

| | Write p99, ms | Failed, % | Connections that were never greeted, thousands |
| --- | --- | --- | --- |
| With the lobby turned off | failed, 974 | 4, 0 | 55, 4 |
| With it | 4,634, 2,079 | 0, 0 | 105, 43 |

**So the aim that it cost a storm nothing is missed.** It prevented failures when processors were short, and doubled the p99 when they were not. The only group had stopped, so the nodes held a crowd, and their late answers afterwards earned few entries.
Clients with the recommended timeout of 3.5 s never give up on a live node, and so do not start the lobby.

We guessed that entries were too dear, and let an answer of 15 or 40 ms earn a whole one. That is no better. Each figure is one run, and the host withheld time in the first row and part of the third.

| Goodput in the surge, % | Turned off | 5 ms, which ships | 15 ms | 40 ms |
| --- | --- | --- | --- | --- |
| Six shared cores | 49 | | 49, 47, 51 | 56 |
| Six, with clients that retry at once | 80 | 72 | 72, 65 | 68 |
| Three of their own | 45 | 69 | 67, 67, 56 | 58, 57, 67 |

The storm's p99 with 15 ms was 4,158 and 2,079. So **the lobby gains 12 to 27 points where the nodes would collapse, and loses about ten where they would just cope.**
What to try next is to start it only when the node's processors are short, and a large share of its clients give up. Today one is enough.

## Does admission waste anything?

The control `no-admission` once served 77,000 a second against the product's 57,000. **That did not repeat.** Side by side on twelve cores each, it served 66,000 and 65,000, and the product 56,000 and 69,000. Without only the gate and the leader's shedding, 64,000.
On six cores both served 20,000. The control's *share* looks better, 77 and 70% against 55 and 68%, because it measures a lower capacity: 85,000 and 93,000 against 103,000 and 101,000.

## Why recovery took over 8 s

The lab's clients keep each request for five seconds, and queue for their connections, oldest first. When the surge ends they hold about ten seconds' worth of capacity. That expires over five seconds, and the ordinary requests that queued behind it must then be served from the spare half of the capacity.
So the cluster is still overloaded for all that time, and no server could prevent it. The lab now [reports the two apart](../internal/lab/scenario/surge.go), and its load is unchanged.

In all those runs the backlog lasted 7 to 13 s. The usual p99 was back within 1.2 s of its end, except in five runs on three cores that ended too soon to tell. Goodput during the backlog is the cluster's part, and was about what it was in the surge.

The same queue makes a client send requests that have almost no time left. From the surge's sixth second, about a tenth of the answers come after their five seconds, and are not goodput. The report gives those too.

## Constants

The aim was fewer than 134 in `core` and `gateway`. The lobby removes two and adds five, so **it is missed, and the count has grown.** Most of the others bound one feature's memory or set one protocol's timer, and the design for overload does not replace them.
The pace of refusals made no clear difference here, but [patient clients need it](one-overload-design.md#the-gate). The slow greeting on a full line could perhaps become a rule of the lobby; we did not try.
