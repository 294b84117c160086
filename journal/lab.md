# The lab: measuring a cluster from its own machine

The lab must harm every link, play 20,000 clients and check millions of answers, on the same cores as
the cluster and without root. All figures here are from one 32-core virtual machine that was busy with
other work (load average 20 to 85), so they are pessimistic.

## The proxy

A port for each pair of nodes would be 360,000 sockets at 600 nodes. Each node has one front port
instead, and a packet's source port names its sender. Nodes never use source addresses themselves, so
one cluster file serves them all.

Go's timers round up to a millisecond on an idle scheduler, which is the whole delay between zones. So
each proxy thread is an event loop that sleeps in `ppoll`, turns at most every 50 µs, and moves packets
by `recvmmsg` and `sendmmsg`. The goroutine design was not built, so there is no number for it.

`go test ./internal/lab/proxy -bench Links`, two threads, 1 ms asked for; the excess includes waking
the receiver:

| | packets/s | excess at p50 | at p99 |
| --- | --- | --- | --- |
| one packet in flight from each of 8 nodes | 5,800 | 0.34 ms | 1.0 ms |
| 100 from each | 400,000 | 0.72 ms | 3.3 ms |

## 600 nodes would not start

With the proxy, no group elected a leader in 90 s. Without it, all were ready within 9 s. Idle
heartbeats need 80,000 packets a second; the proxy was carrying about 600,000 and holding them for
seconds. Nodes that cannot hear a peer send by several paths, and nodes that see delay or loss add
copies. On separate links that is the right response. Here every link is the same proxy, so the response
fed its cause. At 300 nodes, 92% of one node's packets were copies.

| Tried | Result |
| --- | --- |
| 12 proxy threads instead of 5 | no leader in 22 s, at about 750,000 packets/s |
| 55 KB socket buffers instead of 4 MB, to drop instead of delay | no better at 600 nodes, and worse at 300; undone |
| a node's budget for copies cut from 60,000 to 100 a second | no leader in 20 s: handshakes alone sustain it |
| starting 30 nodes every half second | 260,000 packets/s, but round trips of 1.4 s |
| that, 8 threads, and nodes at nice 10 | no better; the proxy's threads spent two thirds of their time waiting for a core |
| that at nice 19, on a quieter machine | ready within 19 s, settling at 80,000 packets/s |

The last is what ships, though the quieter machine may deserve the credit. It avoids the storm and does
not cure it: the cure belongs in the link's budgets. The same feedback showed on five nodes when the
delay jumped to 120 ms: 784,000 packets in 8 s, against 58,000 when healthy.

## The load

Each thread is an event loop over its own connections, so a request is one `write` and one `read`.
At 60,000 requests a second on 19,773 connections, generator and proxy together took 2.1 cores. The
generator's part was about 23 µs a request, and three quarters of all the time was in the kernel.
The machine allowed a process 20,000 open files, which is why there were not 20,000 connections.

Latencies go into histograms of 32 buckets for each doubling, about 2 KB each. There is one for every
group, zone and quarter second, and they must add up across machines.

## The checker

Porcupine keeps a bitset of the whole history for each state that it visits, so its memory grows with
the square of a key's operations. Cutting at quiet moments fails for the busiest keys, which have none.
But values are unique, so each sort of key has an exact test without search, and any subset of values
is a right history if the whole is. So the exact test decides, and Porcupine searches windows of 256
values as a second opinion. A test compares the result with Porcupine on the unreduced history, for
15,000 small histories with a planted change.

A synthetic history of 25.6 million operations on 600,000 skewed keys took 9.2 s on four threads, and
395 MB.

## Cleaning up

Linux can kill a child when its parent dies, but that removes no files and macOS lacks it. The lab
instead starts shells that read from a pipe. When the lab ends, however it ends, the pipe closes: one
shell kills the nodes' process group, and the others remove the data and the seals.
